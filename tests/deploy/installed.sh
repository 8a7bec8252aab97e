#!/usr/bin/env bash
# Usage: tests/deploy/installed.sh PACKAGE, as root and in an empty folder.
# Installs the package, and follows docs/operators.md with it. The script has mounts, processes and a
# network of its own, so all that it writes goes to the current folder.
set -euxo pipefail
(($$ == 1)) || exec unshare --mount --net --pid --kill-child --mount-proc "$0" "$@"
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
for folder in etc usr var; do
    mkdir -p "layers/$folder"/{upper,work}
    mount -t overlay -o "lowerdir=/$folder,upperdir=layers/$folder/upper,workdir=layers/$folder/work" \
        --no-mtab overlay "/$folder"
done
# This hides the machine's own systemd from the package's scripts.
mount --no-mtab -t tmpfs tmpfs /run
ip link set lo up

as() { (cd "/etc/$1" && setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"); }
fails() { ! "$@"; }
setting() { sed -n "s/^$2=//p" "/lib/systemd/system/tidemark-$1.service"; }
# Runs a unit's command with its user, capability and environment, but without its sandbox.
start() {
    local capability
    capability=$(setting "$1" AmbientCapabilities | sed 's/CAP_\(.*\)/+\L\1/')
    as "$(setting "$1" User)" --inh-caps "$capability" --ambient-caps "$capability" \
        env --ignore-environment --chdir / $(setting "$1" Environment) $(setting "$1" ExecStart) &
}
becomes_ready() {
    curl --noproxy '*' --silent --fail --retry 90 --retry-delay 1 --retry-all-errors "$1/readyz" "${@:2}"
}

dpkg --install "$1"
complaints=$(systemd-analyze verify /lib/systemd/system/tidemark-*.service 2>&1)
fails grep tidemark <<<"$complaints"

# The installed validator is ash. Three other operators have plain folders.
others=(birch cedar elm)
as tidemark tidemark keygen validator.key
as tidemark tidemark ceremony enrol --name ash --peer 127.0.0.1:7400 --api https://localhost
for i in 0 1 2; do
    mkdir "${others[i]}"
    env --chdir "${others[i]}" tidemark keygen validator.key
    env --chdir "${others[i]}" tidemark ceremony enrol --name "${others[i]}" \
        --peer "127.0.0.1:750$i" --api "http://127.0.0.1:760$i"
done
tidemark keygen my.key >registry.txt
proposal=$(tidemark ceremony propose /etc/tidemark/ash.enrolment ./*/*.enrolment --dir founding \
    --anchor http://127.0.0.1:7402 --submitters registry.txt --projects 1 --epoch-ms 2000 \
    --compute-time 0s --start "$(date --utc +%FT%TZ)" | grep -Po '^Proposal \K\w+')
tidemark ceremony mailbox founding &
curl --noproxy '*' -so /dev/null --retry 90 --retry-delay 1 --retry-all-errors http://127.0.0.1:7404
join="tidemark ceremony join http://127.0.0.1:7404 --proposal $proposal && tidemark init"
for name in "${others[@]}"; do
    env --chdir "$name" sh -c "$join && tidemark validator" &
done
as tidemark sh -c "$join"

"$(dirname "$0")/certificate.sh"
install -o tidemark -m 600 fullchain.pem privkey.pem /etc/tidemark
printf '[tls]\ncertificate = "fullchain.pem"\nkey = "privkey.pem"\n' >>/etc/tidemark/validator.toml
install -m 644 /etc/tidemark/genesis.json /etc/tidemark/new-network /etc/tidemark-anchor
install -m 644 /etc/tidemark/{genesis,mesh}.json /etc/tidemark-observer
for role in validator anchor observer; do start $role; done
becomes_ready https://localhost --cacert fullchain.pem
becomes_ready http://127.0.0.1:7402
becomes_ready http://127.0.0.1:7403

export SSL_CERT_FILE=fullchain.pem TIDEMARK_MESH=/etc/tidemark/mesh.json
tidemark submit --key my.key --project 0 --block-time "$(date +%s.%3N)" --file registry.txt --wait
read -r _ version < <(tidemark --version)
[[ $version == *+* && $(tidemark status | grep -cF "$version") == 5 ]]

# Two gateways share a port in front of it, as docs/gateways.md has them.
for port in 7411 7412; do
    command=$(setting gateway@ ExecStart | sed "s/%i/$port/")
    as "$(setting gateway@ User)" env $(setting gateway@ Environment) sh -c "$command" &
    timeout 90 sh -c "until curl --noproxy '*' -s 127.0.0.1:$port/metrics | grep 'following 1$'; do sleep 1; done"
done
becomes_ready http://127.0.0.1:7405
fails as tidemark-gateway test -r /etc/tidemark/validator.key

for user in tidemark tidemark-observer tidemark-anchor; do
    [[ $(find "/var/lib/$user" -type f -user $user) ]]
    [[ $user == tidemark ]] || fails as $user test -r /etc/tidemark/validator.key
done

sha256sum /etc/tidemark/{validator.key,coin.share,validator.toml} >kept
dpkg --install "$1"
dpkg --purge tidemark
sha256sum --check kept
[[ ! -e /usr/bin/tidemark && $(find /var/lib/tidemark -type f) ]]
