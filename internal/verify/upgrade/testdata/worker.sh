# The twin of worker.go, for the program that is its first argument.
exec "$1" work '("job", ?int)' --jobs 2 --add done:1 --results '("done", ?int)' --results '("result", ?int, ?string)' -- \
  sh -c 'echo "(\"result\", $2, \"$0\")"; echo "(\"done\", 1)"' "$2"
