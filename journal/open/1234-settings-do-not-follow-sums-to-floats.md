# 1234. Pauses, order and watches do not follow sums to floats

- **How it shows.** A paused and ordered bag of sums gets its first float. The sums are then in a bag that is neither.
- **Cause.** Each goes by a bag's exact signature. Only caps are passed on (`machine/inherited_caps.go`).
- **To try.** From cluster version 5 on, let a pause cover every mix of ints and floats. The leader's `hides` and `groupFor`, `View.MeetsPause` and the catalog's `unpause` must agree on that. Order and watches need rules of their own.
