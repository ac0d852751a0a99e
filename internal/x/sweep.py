#!/usr/bin/env python3
# sweep.py PROGRAM WORKLOAD ROUNDS VARIANT... runs one grid, and gives each variant ("gap=500,spare=1") 2 s in each round.
import sys,os,re,struct,subprocess,json,tempfile,statistics as st,time
names="gap cost busy spare flush loglast delay spread lazy a b c d".split()
prog,wl,rounds=sys.argv[1:4]; vs=sys.argv[4:]; rounds=int(rounds)
d=tempfile.mkdtemp(); n=2*len(vs)*rounds+2
w=open(wl).read().split('[[moves]]')[0]
open(d+'/w.toml','w').write(re.sub(r'duration = ".*"','duration = "%ds"'%n,w))
sw=open(d+'/sw','w+b',0)
def put(v):
    c=[0]*64
    for kv in (os.environ.get('BASE','')+','+v).split(','):
        if '=' in kv: k,x=kv.split('='); c[names.index(k)]=int(x)
    os.pwrite(sw.fileno(),struct.pack('64q',*c),0)
put(vs[-1])
p=subprocess.Popen([prog,'bench',d+'/w.toml','--report',d+'/r.json','--dir',d,'--cache',os.environ.get('CACHE','/tmp/cache')]+os.environ.get('ARGS','').split(),stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True,env=dict(os.environ,X_SWITCHES=d+'/sw'))
def disk(): f=open('/sys/block/vda/stat').read().split(); return int(f[4]),int(f[15])
out=[];io={}
for l in p.stdout:
    out.append(l); m=re.match(r'\s*(\d+)s ',l)
    if m:
        s=int(m[1]); io[s]=disk()
        if s%2==0 and 2<=s<n: put(vs[(s//2-1)%len(vs)])
p.wait()
try: r=json.load(open(d+'/r.json'))
except: print(''.join(out[-20:])); sys.exit(1)
t=r['series']['traffic'][int(os.environ.get('BLOCK',-1))]
for i,v in enumerate(vs):
    ss=[2+2*(k*len(vs)+i)+1 for k in range(rounds)]
    cpu=lambda led:st.mean(sum(x['cores'][s] for x in r['nodes'] if len(x['cores'])>s and (not led or x['led'][s])) for s in ss)
    k=ss[0]; o=[(io.get(k+1,io[k])[j]-io[k][j])//100/10 for j in (0,1)]
    print('%-22s p50 %s p99 %s cpu %.1f/%.1f io %s/%s'%(v,'/'.join('%.1f'%t['p50_ms'][s] for s in ss),'/'.join('%.0f'%t['p99_ms'][s] for s in ss),cpu(0),cpu(1),*o))
for u in r['usual_waits'][:1]: print('usual %.1f:'%u['wait_ms'],'; '.join('%s %s %.2f'%(s['stage'][:6],s.get('detail','')[-14:],s['ms']) for s in u['shares'][:11]))
print(r['verdict'],r['calls']['rejected'],'stolen %.1f'%st.mean(r['hosts'][0]['stolen_cores']))
subprocess.run(['rm','-rf',d])
