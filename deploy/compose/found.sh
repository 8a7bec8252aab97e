#!/bin/sh
# Founds the network of compose.yaml in the current folder, by taking every operator's steps from
# docs/operators.md. It does nothing if the network has been founded already.
set -eu
[ ! -e mesh.json ] || exit 0
validators="ash birch cedar elm"

# Runs a step of the ceremony in each operator's folder.
everyone() {
    for name in $validators; do
        (cd "$name" && tidemark ceremony "$@" --dir ../ceremony)
    done
}

for submitter in 0 1 2; do
    tidemark keygen "submitter-$submitter.key"
done >registry.txt
for name in $validators; do
    mkdir "$name"
    tidemark keygen "$name/validator.key"
    tidemark ceremony card --name "$name" --key "$name/validator.key"
done
everyone deal
everyone accept
everyone close
everyone finish --submitters ../registry.txt --projects 10 --compute-time 0s --start "$(date -u +%FT%TZ)"

for name in $validators; do
    cat >"$name/validator.toml" <<END
anchor = "http://anchor:7402"
directory = "../mesh.json"

[peers]
ash = "ash:7400"
birch = "birch:7400"
cedar = "cedar:7400"
elm = "elm:7400"
END
    tidemark init --config "$name/validator.toml"
done

cp ash/genesis.json ash/new-network .
cat >mesh.json <<END
{
  "genesis": "genesis.json",
  "validators": {
    "ash": "http://ash:7401",
    "birch": "http://birch:7401",
    "cedar": "http://cedar:7401",
    "elm": "http://elm:7401"
  },
  "anchor": "http://anchor:7402"
}
END
