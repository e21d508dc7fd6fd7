# 117. A repeat of a named finish or move was refused

- **Found by** the tester of the core, and by one who followed the clients' leads.
- **How it showed.** A finish with a priority or delay got `id_mismatch` when it was repeated between Python and another client. A named HTTP `move` got `id_mismatch` once its target had been emptied, and `no_space` once that was dropped.
- **Cause.** The digest covered bytes where it should cover meaning: the places at which a client writes schedules, and the target's ID. HTTP also looked the target up before the name's record was read.
- **Fix.** From cluster version 3, a finish's digest has a schedule only where that changes, and a move's has the target's name. A named move whose target is gone is sent with that name alone, and only asks for its record.
- **Tests.** `TestAFinishHasOneDigestHoweverItsSchedulesAreWritten`, `TestAMoveKeepsItsDigestWhenItsTargetIsEmptiedOrDropped` and `TestAMoveWithoutATargetOnlyRecallsItsAnswer` in `gateway`.
- **Cost.** A named finish copies its tuples once more. Unnamed ones pay nothing.
