/* One HTTP write without a space_id, and two emptyings of its space. A space's ID is the number of emptyings before it, plus 1.
 *
 * The write goes to a node that may stop at any step, and hears of the catalog late. The node marks its socket with the highest
 * ID that it knows whenever it finds that empty. The write keeps the mark that its socket had when it was read, and is refused
 * if the space's ID is higher. An emptying is answered when the node knows of it, or when the wait for the node is given up.
 *
 * Checked: a write never acts on a space that was made after it had reached the node's socket. One that is sent after the last
 * emptying has been answered is not refused, unless that emptying gave the node up.
 *
 * Broken variants (define one):
 *   UNCHECKED     the write acts on whatever space the name has
 *   MARK_AT_READ  it gets the ID that the node knows when it reads it
 *   NO_FLAG       a socket counts as empty while the reader has the write in its hands
 *   UNANNOUNCED   an emptying does not wait for the node
 * PROXY holds the write outside the node, and asserts that it misses every space that was made after it was sent. No rule can give that.
 */
#define LAST 3

byte space = 1, answered = 1;       /* the catalog's ID, and the last one whose emptying has returned */
byte latest = 1, known = 1, mark = 1;  /* at the node: what it marks with, what it tells others, and its socket's mark */
bool in_socket, is_taking, gave_up;
byte sent_in, came_in, answered_then;

#ifdef NO_FLAG
#define LOOK mark = (in_socket -> mark : latest)
#else
#define LOOK mark = (in_socket || is_taking -> mark : latest)
#endif

active proctype emptier() {
  do
  :: space < LAST ->
     space++;
     if
     :: known == space
#ifdef UNANNOUNCED
     :: true
#else
     :: gave_up = true
#endif
     fi;
     answered = space
  od
}

active proctype node() {
  do
  :: latest < space -> latest = space; LOOK; known = latest
  od
}

active proctype caller() {
#ifdef PROXY
  d_step { sent_in = space; answered_then = answered }
  d_step { came_in = space; in_socket = true }
#else
  d_step { sent_in = space; answered_then = answered; came_in = space; in_socket = true }
#endif
}

active proctype handler() {
  byte after, id;
  do
  :: d_step { !in_socket -> LOOK }
  :: in_socket -> break
  od;
  is_taking = true;
  in_socket = false;
#ifdef MARK_AT_READ
  d_step { is_taking = false; after = latest }
#else
  d_step { is_taking = false; after = mark }
#endif
  id = space;
#ifdef UNCHECKED
  after = LAST;
#endif
  if
  :: id > after -> assert(id != answered_then || gave_up)
  :: else -> assert(id <= came_in && id == sent_in)
  fi
}
