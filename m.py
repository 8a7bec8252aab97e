#!/usr/bin/env python3
"""m.py BIN bench-args...: one run; validators' thread time from the first to the last receipt."""
import sys,os,subprocess as sp,time,json,collections,tempfile
T,*a=sys.argv[1:]
o=tempfile.TemporaryFile(); e=tempfile.TemporaryFile()
p=sp.Popen([T,'bench','--json','--seed','77',*a],stdout=o,stderr=e)
def kids(pid):
    r=[]
    try:
        for t in os.listdir(f'/proc/{pid}/task'): r+=open(f'/proc/{pid}/task/{t}/children').read().split()
    except OSError: pass
    return r
import re,urllib.request
th={}; snaps=[]; perf=None; hwm={}; ports={}; met={}
def net():
    L=[l.split() for l in open('/proc/net/snmp')]; d={}
    for h,v in zip(L[::2],L[1::2]): d.update({h[0]+k:int(x) for k,x in zip(h[1:],v[1:])})
    return d
op=urllib.request.build_opener(urllib.request.ProxyHandler({}))
while p.poll() is None:
    vs=[]
    for k in kids(p.pid):
        try:
            c=open(f'/proc/{k}/cmdline').read().split('\0')
            if 'validator' not in c: continue
            vs.append(k)
            if k not in ports: ports[k]=re.search(r'api_listen.*:(\d+)',open(os.path.join(f'/proc/{k}/cwd',c[c.index('--config')+1])).read())[1]
            for t in os.listdir(f'/proc/{k}/task'):
                if os.environ.get('PIN'): os.sched_setaffinity(int(t),range(*map(int,os.environ['PIN'].split())))
                b=f'/proc/{k}/task/{t}/'; s=open(b+'stat').read(); n=s[s.index('(')+1:s.rindex(')')]; s=s.rsplit(')',1)[1].split()
                th[t]=('net' if t==k else n[:8],int(open(b+'schedstat').read().split()[0])/1e3,int(s[7]))
            hwm[k]=int(re.search(r'VmHWM:\s*(\d+)',open(f'/proc/{k}/status').read())[1])>>10
            m=collections.Counter()
            for l in op.open(f'http://127.0.0.1:{ports[k]}/metrics',timeout=1).read().decode().splitlines():
                if l[0]!='#': m[re.match(r'\w+',l)[0][9:]]+=float(l.split()[-1])
            met[k]=m
        except Exception as x: pass
    c=collections.Counter()
    for n,us,f in th.values(): c[n]+=us; c['f_'+n]+=f
    for m in met.values():
        for k in('receipts_total','receipt_seconds_count','peer_sent_packets_total','entries_total','steps_total'): c['#'+k]+=m[k]
    c['#tcp']=net()['Tcp:OutSegs']; snaps.append(c)
    if os.environ.get('PERF') and not perf and c['#receipts_total']>0:
        perf=sp.Popen(['perf','record',*os.environ['PERF'].split(),'-o','/tmp/wire/perf.data','-p',vs[0],'sleep','14'],stdout=sp.DEVNULL,stderr=sp.DEVNULL)
    time.sleep(.4)
o.seek(0); e.seek(0)
try: r=json.load(o)
except Exception: print(e.read().decode()[-1500:]); sys.exit(1)
A=[s for s in snaps if s['#receipts_total']<100][-4:][0]
B=snaps[-1]; d={k:B[k]-A[k] for k in B}; E=r['sent']*len(hwm); R=d['#receipt_seconds_count']; C=[s for s in snaps if s['#receipts_total']>=B['#receipts_total']-10][0]; d.update({k:C[k]-A[k] for k in('api','#tcp')}); d.pop('tokio-rt',0)
ts={k:v for k,v in d.items() if k[0]!='#' and k[:2]!='f_'}
print(f"us/entry {sum(ts.values())/E:.2f}:",' '.join(f'{k} {v/E:.2f}' for k,v in sorted(ts.items()) if v/E>.02),f"| api us/req {d['api']/R:.1f} items/req {d['#receipts_total']/R:.1f} tcp/req {d['#tcp']/R:.2f} tcp/kE {d['#tcp']/E*1e3:.0f} quic/kE {d['#peer_sent_packets_total']/E*1e3:.1f} flt/kE {sum(v for k,v in d.items() if k[:2]=='f_')/E*1e3:.0f} (api {d['f_api']/E*1e3:.0f}) MB {max(hwm.values())} | p50/99 {r['receipt_ms']['p50']:.0f}/{r['receipt_ms']['p99']:.0f} lag {r['lag_ms']['max']:.0f} cnt {r['worst_on_time_share']} asks {r['asks_per_request']:.2f} late {r['load_too_late']} viol {len(r['violations'])}")
if perf: perf.wait()
