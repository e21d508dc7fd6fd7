# 2342. A wrong `--after` outlasts its worker

A link between stages lasts until its space is emptied. If a worker names a bag that never empties, such as a parameter or its own results, every later loop and `wait` for its pattern waits for ever, and does not say for what. A misspelt stage only delays each by 30 s.

Letting a later worker's links replace the earlier ones would end campaigns early where one worker is started without `--after`. The fix is probably a command that lists and removes links, with a `wait` that names the stage which holds it up.
