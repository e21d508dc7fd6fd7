# 2343. Nested calls that raise take ever longer

A worker leaves a call that has raised to the others, until they have finished nothing for twice the length of a long job. If their only processes run the calls that wait for it, that whole time passes. It then counts towards the outer call's length, so the next wait is longer still.

A fixed bound would let a broken worker fail calls while the others are busy with long ones. The fix is probably to count no worker whose slots all wait for futures. The runs multiply too: with three workers, one inner call ran up to 36 times.
