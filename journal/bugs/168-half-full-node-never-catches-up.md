# 168. A node whose disk was over half full with one bag never caught up

- **Found by** a tester who followed a reviewer's lead.
- **How it showed.** A node with 740 MiB of one bag and 590 MiB free tried its copy 30 times in 90 s. Each try filled the disk, so that writes were refused, and the shard stopped when another node died.
- **Cause.** A snapshot was stored beside the state that it replaces, with no look at the room.
- **Fix.** If the disk gets short of room while a snapshot arrives, the replica deletes its outdated state and goes on as a stateless one, with its log and vote. The sender has all that this state held.
  The offer needs no size, so older leaders can send it too. A snapshot that still does not fit stops before the last 16 MiB, and a replaced state is swept.
- **Test.** `TestAnOutdatedStateMakesRoomForItsSnapshot` in `consensus`, also with a power cut and with the sender's death after the deletion.
- **Cost.** The copy pauses for up to 5 s. Until it ends, `status` counts the replica as damaged.
