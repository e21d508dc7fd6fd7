/* Three backups add instants to one history and prune it (internal/tools/backup/history.go), while a drain saves its
 * takes (internal/tools/exporter/backups.go). Any of them may stop for good at any step.
 *
 * An instant is one file, and may need those of the instant before it. Sets of files are bits.
 *
 * NO_CONDITION  The index is replaced whatever it holds.
 * LIST_LATE     The folders to prune are listed after the commit.
 * OWN_FILES     Pruning keeps only the kept instants' own files.
 * DROP_LAST     Making room removes the last instant's files too.
 * ANY_PARENT    A run that is overtaken commits whatever the index's last instant is.
 * ANY_STORED    The drain waits for any further backup to be stored, also one that began before its take.
 * REACH         Asserts that no drain saves after a file was pruned.
 */

byte files;               /* in the store */
byte version;             /* of the index */
byte last, earlier;       /* the kept instants' own files */
byte lastNeeds, earlierNeeds;
byte lastTakes;           /* the takes that the last instant has */
byte begun, stored;       /* the cluster's mark */
byte takes, saved;
bool pruned;

active [3] proctype backup() {
  byte own = 1 << _pid, seen, parent, parentNeeds, listed, number, caught, needs, doomed;
  atomic { seen = version; parent = last; parentNeeds = lastNeeds };
  listed = files;
  /* One of them may make room first, which drops the earlier instant and removes only what that needed. */
  if
  :: atomic {
      _pid == 2;
      if
      :: seen != version -> goto done
      :: else
      fi;
      version++; seen = version; doomed = earlierNeeds; earlier = 0; earlierNeeds = 0
    };
#ifdef DROP_LAST
    atomic { files = files & ~doomed; doomed = 0 }
#else
    atomic { files = files & ~(doomed & ~parentNeeds); doomed = 0 }
#endif
  :: skip
  fi;
  atomic { begun++; number = begun };
  caught = takes;
  if
  :: needs = own | parentNeeds
  :: needs = own
  fi;
  files = files | own;
  atomic {
#ifndef NO_CONDITION
    if
#ifdef ANY_PARENT
    :: seen != version && parent == 0 -> goto done
#else
    :: seen != version && (parent == 0 || parent != last) -> goto done
#endif
    :: else
    fi;
#endif
    version++; last = own; lastNeeds = needs; lastTakes = caught;
    if
    :: earlier = parent; earlierNeeds = parentNeeds
    :: earlier = 0; earlierNeeds = 0; parent = 0; parentNeeds = needs
    fi
  };
  atomic { stored = (number > stored -> number : stored) };
#ifdef LIST_LATE
  listed = files;
#endif
#ifdef OWN_FILES
  parentNeeds = 0;
#endif
  doomed = listed & ~(own | parent | parentNeeds);
  atomic { pruned = pruned || (files & doomed) != 0; files = files & ~doomed };
done:
  skip
}

active proctype drain() {
  byte after;
  do
  :: takes < 2 ->
    takes++;
#ifdef ANY_STORED
    after = stored;
#else
    after = begun;
#endif
end: stored > after;
    saved = takes;
#ifdef REACH
    assert(!pruned)
#endif
  :: else -> break
  od
}

active proctype restore() {
end: atomic { ((lastNeeds | earlierNeeds) & ~files) != 0 || lastTakes < saved -> assert(false) }
}
