# shellcheck shell=bash
# Bash completion for halvard. It reads the program's own help, so it cannot fall out of date.

_halvard() {
  local word commands help path=() current=${COMP_WORDS[COMP_CWORD]}
  # Only subcommands are passed on, so that nothing but the help is ever run.
  for word in "${COMP_WORDS[@]:1:COMP_CWORD}"; do
    help=$("$1" "${path[@]}" --help 2>/dev/null)
    commands=$(awk '/^[A-Z].*:$/ { listed = !/^(Options|Positionals):/ }
      listed && /^  [a-z]/ { print $1 }' <<<"$help")
    if [ ${#path[@]} = $((COMP_CWORD - 1)) ] || ! grep -qxF -e "$word" <<<"$commands"; then
      break
    fi
    path+=("$word")
  done
  if [[ $current == -* ]]; then
    commands=$(grep -o -E '^  (-[a-z],)?--[a-z-]+' <<<"$help" | grep -o -E -e '--.*')
  fi
  mapfile -t COMPREPLY < <(compgen -W "$commands" -- "$current")
}

complete -o default -F _halvard halvard
