"""threads.py DIR [NODE=pin|two]...: each node's CPU by thread, in the measured time of a run."""
import collections, glob, os, re, sys, time
d=sys.argv[1]; how=dict(a.split('=') for a in sys.argv[2:])
def read(p):
    try: return open(p).read()
    except OSError: return ''
def await_(text,n):
    while read(d+'.log').count(text)<n: time.sleep(.2)
await_('warm-up:',7); N={}
for p in glob.glob('/proc/[0-9]*'):
    c=read(p+'/cmdline'); m=re.search(re.escape(d)+r'/cluster/(n\d+)',c)
    if m and 'dev.furrow.server.Main' in c: N[m[1]]=p
for n,h in how.items():
    cores=sorted(os.sched_getaffinity(int(N[n][6:]))); T=glob.glob(N[n]+'/task/*')
    loop=max((t for t in T if read(t+'/comm').startswith('http')),key=lambda t:int(read(t+'/schedstat').split()[0]))
    for t in T:
        try: os.sched_setaffinity(int(t.split('/')[-1]),cores[:1] if t==loop else cores[1:] if h=='pin' else cores[1:2])
        except OSError: pass
def look():
    r={}
    for n,p in N.items():
        for t in glob.glob(p+'/task/*'):
            s=read(t+'/schedstat').split()
            if s: r[t]=(n,re.sub(r'^n\d+\..*','ratis',re.sub(r'[-#\d]*$','',read(t+'/comm').strip()))[:9],int(s[0]),int(s[2]))
    return r
time.sleep(float(os.environ.get('WARMUP',45))-35); a=look(); S=float(os.environ.get('DURATION',40))-2; time.sleep(S); b=look()
cpu=collections.defaultdict(collections.Counter); runs=collections.Counter()
for t,(n,g,c,s) in b.items():
    _,_,c0,s0=a.get(t,(0,0,0,0))
    for k in g,'all': cpu[k][n]+=(c-c0)/1e3/S/10000*len(N); runs[k]+=(s-s0)/S/len(N)
for g in sorted(cpu,key=lambda g:-sum(cpu[g].values()))[:20]:
    print(g,*([f'{cpu[g][n]:.1f}' for n in sorted(N)] if len(N)<4 else [f'{sum(cpu[g].values())/len(N):.1f}']),f'w{runs[g]:.0f}')
