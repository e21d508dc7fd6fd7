# A job of a real machine's "shardline work". real.go describes what it sends and receives.
exec 3<>"/dev/tcp/127.0.0.1/$0" && printf '%s\0' "$@" "${SHARDLINE_SAVED:-}" >&3 || exit
while read -rd '' order <&3 && read -rd '' argument <&3; do
  case $order in
  done) echo "$argument" && exit ;;
  save) refusal=$("$SHARDLINE_BIN" save "$argument" 2>&1) ;;
  wait) refusal=$("$SHARDLINE_BIN" save --wait "$argument" 2>&1) ;;
  esac && refusal= || refusal="failed: $refusal"
  printf '%s\0' "$refusal" >&3
done
exit 1
