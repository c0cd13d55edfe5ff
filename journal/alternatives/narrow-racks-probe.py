# Copy this to tests/e2e/test_probe.py, and run pytest -s on it. W is the width of the ports afterwards.
import contextlib, signal, subprocess, time, os
from harness import ROOT, halvard
from harness.network import Network
from test_cut_links import CLIENTS, HOSTS, PLACEMENT, RACKS, WEBS

W = float(os.environ.get("W", 3))
def test_probe(start_cluster):
    network = Network(); network.create([CLIENTS, *HOSTS])
    def shape(mbit):
        with network.inside("router"):
            for rack in RACKS:
                subprocess.run(f"tc qdisc replace dev port{1 + HOSTS.index(rack)} root tbf rate {mbit}mbit burst 128k limit 1000k".split(), check=True)
    cluster = start_cluster(text=PLACEMENT + (ROOT / "examples" / "small.toml").read_text(), up=False)
    halvard("init", cluster.config)
    with contextlib.ExitStack() as stack:
        for host in set(HOSTS) - {WEBS[0]}:
            with network.inside(host):
                up = cluster.spawn("up", cluster.config, "--data", cluster.directory / host, "--host", host)
            stack.callback(up.stop, signal.SIGKILL)
        with network.inside(WEBS[0]):
            cluster.start("--host", WEBS[0])
        stack.enter_context(network.inside(CLIENTS))
        cluster.process("root", state="leader")
        def port_bytes():
            with network.inside("router"):
                import json
                return sum(json.loads(subprocess.check_output(f"ip -json -stats link show port{1 + HOSTS.index(r)}".split()))[0]["stats64"]["tx"]["bytes"] for r in RACKS)
        viewer = cluster.watch()
        gen = cluster.start_generator(600, rate="3M")
        time.sleep(3); a = port_bytes(); time.sleep(2); need = (port_bytes() - a) / 2
        mbit = need / 2 * 8 / 1e6
        shape(round(mbit * W)); time.sleep(2)
        a = port_bytes(); shape(round(mbit / 2)); time.sleep(4); shape(round(mbit * W)); end = time.time_ns()
        import json
        while time.time_ns() < end + 19e9:
            time.sleep(2)
            st = cluster.status(metrics=True)
            logs = [o for o in st if o["role"] == "log"]
            print("T", round((time.time_ns() - end) / 1e9, 1), "port MB", (port_bytes() - a) >> 20, "sent", [int(o["metrics"].get("log_sent_bytes_total", 0)) >> 20 for o in logs], "readers", [o["metrics"].get("log_readers") for o in logs], "complete lag", (max(f["last_pulse"] for f in viewer.records()) - max(f["last_pulse"] for f in viewer.records() if f["complete"])) / 60)
        for o in st:
            if o["role"] in ("node", "merger", "root"): print("S", json.dumps(o)[:2500])
        with network.inside("router"): print(subprocess.check_output("tc -s qdisc".split(), text=True)[-1500:])
        b = port_bytes(); over = time.time_ns()
        frames = viewer.records()
        base = min(f["received_ns"] - f["last_pulse"] * 10**9 // 60 for f in frames if f["complete"])
        first = {}
        for f in frames:
            if f["complete"]: first.setdefault(f["last_pulse"], f["received_ns"])
        late = [base + p * 10**9 // 60 for p in {f["last_pulse"] for f in frames}
                if base + p * 10**9 // 60 < over - 5e8 and first.get(p, over) - base - p * 10**9 // 60 > 250e6]
        print(f"\nRESULT need {mbit:.0f} Mbit/rack, carried x{(b - a) / need / 24:.2f}, on time after {(max(late) - end) / 1e9:.1f} s, late windows {len(late)}")
