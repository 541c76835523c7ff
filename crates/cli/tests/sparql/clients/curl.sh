#!/bin/sh
# Arguments: the endpoint, then a SELECT, an ASK and a CONSTRUCT.
curl -sS "$1" --get --data-urlencode "query=$2" -H 'Accept: text/csv' | tail -n 1
curl -sS "$1" --data-urlencode "query=$3" | grep -o true
curl -sS "$1" --data "$4" -H 'Content-Type: application/sparql-query' -H 'Accept: application/n-triples' | grep -c .
