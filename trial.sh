C=$(realpath ../candidate); B=$C/target/release; [ "$C" = "$(realpath .)" ] && ON=1
n(){ c=$1; shift; unshare -n sh -c 'ip link set lo up mtu 1500; exec "$@"' sh taskset -c $c timeout 62 "$@" 2>&1; }
r(){ l=$1; c=$2; shift 2; echo "$l: $(n $c python3 $C/m.py $B/tidemark --workload wave --epochs 2 --spread --rtt $C/data/world-rtt.csv "$@" | tail -c 400)"; }
( [ $ON ] && export _RJEM_MALLOC_CONF=narenas:2,dirty_decay_ms:500,lg_extent_max_active_fit:40; r alloc 0-7 --validators 4 --scale 1.2 --fleets 0.75 ) &
( [ $ON ] && export INTAKE=1; export PIN="8 11"; r intake 11-15 --validators 7 --scale 1 --singles ) &
( [ $ON ] && export COARSE=1; export PIN="16 20"; r merge 20-23 --validators 4 --scale 1.2 --fleets 0.75 ) &
echo "tls: $(n 24-31 bash $C/tls.sh $B $([ $ON ] && echo 200 || echo 1000) | xargs -d'\n' | head -c 700)"; wait
