import glob,time,re,collections,os
def procs():
    for d in glob.glob('/proc/[0-9]*'):
        try:
            a=open(d+'/cmdline').read().split('\0')
            if 'unidose' in a[0]: yield d,a[1]
        except OSError: pass
def snap():
    c=collections.Counter()
    for d,k in procs():
        ts=sorted(map(int,os.listdir(d+'/task')))
        for i,t in enumerate(ts):
            s=open(f'{d}/task/{t}/schedstat').read().split(); g=(k,'sysmon' if i==1 else 'rest')
            for j in range(3): c[g,j]+=int(s[j])
            c[g,3]+=int(open(f'{d}/task/{t}/status').read().split('nonvoluntary_ctxt_switches:')[1].split()[0])
    return c,[int(l.split()[4])+int(l.split()[5]) for l in open('/proc/stat') if re.match(r'cpu\d',l)]
for _ in range(300):
    if glob.glob('/dev/shm/unidose-bench-*/history-1.jsonl'): break
    time.sleep(.1)
time.sleep(6.5); a,x=snap(); time.sleep(2); b,y=snap()
for g in sorted({g for g,_ in b}):
    if b[g,2]-a[g,2]>500: print(*g,'%.2f q%.1f %dk pre%dk'%tuple((b[g,j]-a[g,j])/2/u for j,u in enumerate((1e9,1e9,1e3,1e3))),end='; ')
print('\nidle',*[(q-p)//2 for p,q in zip(x,y)])
