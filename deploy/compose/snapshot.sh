#!/bin/sh
# Gives the graphs something to show. Every two seconds, three snapshotters submit the hash of the
# genesis file for the next of the ten projects.
project=0
while true; do
    block_time=$(date +%s)
    for key in submitter-*.key; do
        tidemark submit --key "$key" --project "$project" --block-time "$block_time" --file genesis.json
    done
    project=$(((project + 1) % 10))
    sleep 2
done
