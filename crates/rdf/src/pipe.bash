# Comes before the command of `--exec`. If any step fails, in any subshell, it empties the file $tessera_sign.
set -eETo pipefail
tessera_fail() { : >|"$tessera_sign"; echo "$1" >&2; exit 1; }
# Runs before each command, those of traps too, with the status of the one before.
tessera_check() {
  # A subshell does not inherit this trap, which has the status of its last command checked.
  [[ $BASHPID = "$tessera_shell" ]] || { tessera_shell=$BASHPID; trap : EXIT; }
  [[ $1 = 0 || $BASH_COMMAND = true ]] || tessera_fail "a step has ended with status $1. Put '|| true' after one that may fail"
  ! jobs %% &>/dev/null || tessera_fail "a step in the background cannot be checked"
}
# Without it, a subshell would turn into its last command, and run no trap.
trap : ERR
# The last argument keeps `$_` as it was.
trap 'tessera_check $? "$_"' DEBUG
