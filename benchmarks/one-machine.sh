#!/usr/bin/env bash
# Times `tessera reason` on many kinds of graph, and checks each answer against the reference reasoner's.
#     one-machine.sh DIR [REAL.nt.gz...]      The inputs are made in DIR the first time.
set -euo pipefail
here=$(dirname "$0") data=$1
shift
answer=(--rules owl-horst --rules "$here/three-way.n3" --canonical --count --fingerprint)

make() {
    local name=$1
    shift
    "$@" > "$data/$name.nt"
    tessera reference "$data/$name.nt" "${answer[@]}" > "$data/$name.expected" 2> /dev/null
}
shuffled() { tessera generate --triples 10M --seed 31 | shuf; }

if mkdir "$data" 2> /dev/null; then
    make generated tessera generate --triples 10M --seed 31 &
    make shuffled shuffled &
    make long-path "$here/shapes.py" long-path 500000 &
    for shape in predicates hierarchy hub-subject dependent-equalities long-literals three-way; do
        make "$shape" "$here/shapes.py" "$shape" 1000000 &
    done
    for real in "$@"; do
        make "$(basename "$real" .nt.gz)" "$here/multiply.py" "$real" 4000000 &
    done
    wait
fi

echo "graph, facts, then for 1 and 16 workers: seconds, MiB, busiest worker over the mean"
for input in "$data"/*.nt; do
    echo -n "$(basename "$input" .nt) $(head -1 "${input%.nt}.expected")"
    for workers in 1 16; do
        tessera reason "$input" "${answer[@]}" --workers $workers --report "$data/report.json" 2> /dev/null |
            cmp - "${input%.nt}.expected"
        python3 -c 'import json, sys; r = json.load(sys.stdin)
print(" | %.2f %d %.2f" % (r["seconds"], r["peak_memory_bytes"] >> 20, r["work_max_over_mean"]), end="")' < "$data/report.json"
    done
    echo
done
