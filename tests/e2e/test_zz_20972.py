"""From a checkout: PLAN=0.5x12,1.4x30 breaker_run.sh THIS. Ports are set to multiples of the busiest host's need, for so many seconds.
A step may end in k (kill a host), r (start it again), p (pause a host for 3 s), d or a (each sync of every log node takes 0.5 s, or of every archiver 3 s), l (only one host's port is narrow)."""
import os, time, subprocess, json, threading
from harness.site import site_of, CLIENTS
def test_narrow(start_cluster):
    with site_of(start_cluster,5,"",edit={"log_limit_gb = 0.25":"log_limit_gb = "+os.environ.get("LOG","0.25")}) as site:
        c,net=site.cluster,site.network
        def io():
            with net.inside("router"): j=json.loads(subprocess.check_output("ip -json -stats link".split()))
            return {x["ifname"]:(x["stats64"]["rx"]["bytes"],x["stats64"]["tx"]["bytes"]) for x in j if x["ifname"][:4]=="port" and x["ifname"]!="port0"},time.time()
        def rates(a,b): return [round((b[0][k][i]-a[0][k][i])*8e-6/(b[1]-a[1])) for k in sorted(a[0]) for i in (0,1)]
        def narrow(mbit,only=None):
            for n,h in enumerate(site.hosts,1):
                for place,dev in ("router",f"port{n}"),(h,"eth0"):
                    with net.inside(place): subprocess.run(f"tc qdisc replace dev {dev} root tbf rate {int(mbit*1000) if only in (None,n) else 5000000}kbit burst 128k latency 50ms".split(),check=True)
        import re, psutil, collections
        names={}
        def role_of(pid):
            if pid not in names:
                try: cl=psutil.Process(pid).cmdline()
                except Exception: cl=["?"]
                r=[m.group(0) for w in cl[1:] for m in [re.search(r"^(\w+/)?(log|archiver|node|worker|root|gateway|ingest|merger|generate)(-\d+)?$",w)] if m]
                names[pid]=(r[-1].split("/")[-1] if r else cl[0].split("/")[-1])
            return names[pid]
        def conns():
            out={}; rtts=[]
            for h in [CLIENTS,*site.hosts]:
                with net.inside(h): t=subprocess.check_output("ss -tinpHO state established".split(),text=True)
                for l in t.splitlines():
                    f=l.split(); p=re.search(r"pid=(\d+)",l); b=re.search(r"bytes_received:(\d+)",l)
                    rt=re.search(r" rtt:([\d.]+)",l); ls=re.search(r"lastsnd:(\d+)",l); sa=re.search(r"bytes_acked:(\d+)",l)
                    if rt and sa and int(sa[1])>2e6 and (not ls or int(ls[1])<100) and f[2].split(":")[0]!=f[3].split(":")[0]: rtts.append(round(float(rt[1])))
                    if p and f[2].split(":")[0]!=f[3].split(":")[0]: out[f[2],f[3]]=(role_of(int(p[1])),int(b[1]) if b else 0)
            print('        rtt',sorted(rtts)); return out,time.time()
        def hops(a,b):
            s=collections.Counter()
            for (me,peer),(r,n) in b[0].items():
                q=b[0].get((peer,me),("?",))[0]
                s[q+">"+r]+=(n-a[0].get((me,peer),(0,0))[1])*8e-6/(b[1]-a[1])
            return " ".join(f"{k} {v:.0f}" for k,v in s.most_common() if v>=3)
        g=c.start_generator(600,rate=os.environ.get("RATE","4M")); w=c.watch(); time.sleep(4)
        ca=conns(); a=io(); time.sleep(3); b=io(); cl=conns(); print(hops(ca,cl)); need=max(rates(a,b)); print("\nneed",need,rates(a,b)); need=float(os.environ.get("NEED",need))
        seen={}; over=threading.Event()
        def metrics():
          with net.inside(CLIENTS):
            while not over.is_set():
                try:
                    ps=json.loads(c.run("status","--json","--metrics",check=False).stdout)["processes"]
                    m=lambda role,k:[p.get("metrics",{}).get(k) for p in ps if p["role"]==role]
                    seen.update(room=[x and round(x,2) for x in m("log","log_room_ratio")],archMB=[x and round(x/1e6) for x in m("archiver","archive_written_bytes_total")],missing=m("archiver","archive_missing_entries"),got=[x and round(x/1e6) for x in m("log","pieces_received_bytes_total")],late=m("log","pieces_copied_late_total"),problems=[p["name"]+":"+q[:60] for p in ps for q in p["problems"]][:1])
                except Exception as e: seen["e"]=repr(e)[:50]
                over.wait(1.5)
        threading.Thread(target=metrics,daemon=True).start(); t0=time.time(); last=io()
        print(c.run("status","--all",check=False).stdout[:0], [(p["name"],p.get("host")) for p in json.loads(c.run("status","--json",check=False).stdout)["processes"] if "node" in p["name"] or "root" in p["name"]])
        for step in os.environ.get("PLAN","0.5x12,1.5x30").split(","):
            flag=step[-1] if step[-1] in "krplda" else ""; factor,secs=map(float,step.rstrip("krplda").split("x")); narrow(need*factor,3 if flag=="l" else None); print("== ports",step); end=time.time()+secs
            for role,letter,ns in ("log","d",5*10**8),("archiver","a",3*10**9):
                files=list(c.directory.glob(f"*/{role}-?/injected-fault")); assert len(files)==5
                for x in files: x.write_text(f"{ns*(flag==letter)} 0 0")
            if flag=="k": site.kill(site.hosts[2])
            if flag=="r": site.start(site.hosts[2])
            if flag=="p":
                with site.paused(site.hosts[3]): time.sleep(3)
            while time.time()<end:
                time.sleep(3); now=time.time(); n=io(); r=rates(last,n); last=n
                fr=[x for x in w.records()[-600:] if x.get("complete") and x.get("close_ns")]
                print(f"{now-t0:4.0f} saved lag {now-g.ledger()[-1]['time_ns']/1e9:5.1f} complete lag {now-fr[-1]['close_ns']/1e9 if fr else -1:5.1f} Mbit max {max(r)} sum {sum(r)//2} {r}",seen,flush=True); cn=conns(); print("       ",hops(cl,cn)); cl=cn
        narrow(5000); over.set(); t=time.time(); ledger=g.wind_down() or g.ledger(); ledger=g.ledger(); c.check_run(1,ledger); print("exact after",round(time.time()-t,1))
