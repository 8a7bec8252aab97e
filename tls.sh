#!/bin/bash
# tls BIN SPREAD_MS
T=$1/tidemark; d=$(mktemp -d); cd $d; ulimit -n $(ulimit -Hn)
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout k.pem -out c.pem -subj /CN=t -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE -days 1 2>/dev/null
$T layout net --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --anchor 127.0.0.1 --open-projects >/dev/null
printf '\n[tls]\ncertificate="%s"\nkey="%s"\nlisten="127.0.0.1:8443"\n' $d/c.pem $d/k.pem >> net/validator-0/validator.toml
P=; timeout 100 $T anchor --config net/anchor/anchor.toml >a.log 2>&1 & P="$P $!"
for i in 0 1 2 3; do c=net/validator-$i/validator.toml; $T init --config $c >/dev/null; timeout 100 $T validator --config $c >v$i.log 2>&1 & P="$P $!"; [ $i = 0 ] && V=$!; done
sed 's#http://127.0.0.1:7402#https://127.0.0.1:8443#' net/mesh.json > net/tls.json; sleep 8
SSL_CERT_FILE=$d/c.pem timeout 70 $1/examples/fresh_wave net/tls.json 10000 $2 | cut -c1-200
v=$(pgrep -P $V); grep VmHWM /proc/$v/status; for t in /proc/$v/task/*; do grep -q api $t/comm && cut -d' ' -f1,2 $t/schedstat; done; curl -s --noproxy '*' 127.0.0.1:7402/metrics | grep '^tidemark_busy' | grep -v ' 0$'
for i in 0 1; do grep -o "lag_ms=[0-9]*" v$i.log | xargs; done; kill $P; wait; cd ..; rm -rf $d
