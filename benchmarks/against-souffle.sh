#!/usr/bin/env bash
# Times `tessera reason --count` and compiled Soufflé in turn, on LUBM with its ontology in one N-Triples file.
# Both must be on the PATH.     against-souffle.sh LUBM.nt [CORES...]
set -euo pipefail
input=$1
shift
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
souffle --jobs=auto -o "$work/lubm" "$(dirname "$0")/lubm.dl"

split_text() {
    LC_ALL=C awk '{ at = length($1 $2) + 3; print $1 "\t" $2 "\t" substr($0, at, length($0) - at - 1) }' \
        "$input" > "$work/triples.tsv"
}
TIMEFORMAT='    %R s'
echo "splitting the text for Soufflé"
time split_text
for cores in "${@:-1}"; do
    for _ in 1 2 3; do
        echo -n "Soufflé, $cores cores: "
        time taskset -c "0-$((cores - 1))" "$work/lubm" -j "$cores" -F "$work" | cut -f2
        echo -n "tessera, $cores cores: "
        time taskset -c "0-$((cores - 1))" tessera reason "$input" --count --workers "$cores" 2> /dev/null
    done
done
