"""A real Prometheus with the packaged files, which watches one cluster with shortened waits."""

import json
import re
import urllib.parse
import urllib.request

from .program import ROOT, Child, wait_for

PACKAGED = ROOT / "packaging/prometheus"
SPEED_UP = 100
EVALUATION_MS = 250
# A gateway surveys about once a second, and a rate needs two surveys.
LEAST_RANGE_MS = 4000


def _shortened(match, least_ms):
    milliseconds = int(match[1]) * {"s": 1000, "m": 60_000}[match[2]]
    return f"{max(least_ms, milliseconds // SPEED_UP)}ms"


class Prometheus:
    def __init__(self, cluster):
        folder = cluster.directory / "prometheus"
        folder.mkdir()
        targets = [urllib.parse.urlparse(url).netloc for url in cluster.client["gateways"]]
        config = (PACKAGED / "prometheus.yml").read_text()
        config = re.sub(r"scrape_interval: \w+", "scrape_interval: 1s", config)
        config = re.sub(
            r"evaluation_interval: \w+", f"evaluation_interval: {EVALUATION_MS}ms", config
        )
        config = re.sub(r"targets: .*", f"targets: {json.dumps(targets)}", config)
        (folder / "prometheus.yml").write_text(config)
        rules = (PACKAGED / "alerts.yml").read_text()
        rules = re.sub(r"(?<=for: )(\d+)([sm])", lambda m: _shortened(m, EVALUATION_MS), rules)
        rules = re.sub(r"(?<=\[)(\d+)([sm])", lambda m: _shortened(m, LEAST_RANGE_MS), rules)
        (folder / "alerts.yml").write_text(rules)
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        self._server = Child(
            ["prometheus", *options, "--web.listen-address=127.0.0.1:0"], folder / "out", None
        )

    def close(self):
        self._server.stop()

    def ask(self, query, label):
        """The values that a label has in the query's result."""
        wait_for(lambda: "Server is ready" in self._server.errors(), "Prometheus to start")
        # Another thread logs this, before or after.
        listening = re.compile(r'"Listening on" address=(\S+)')
        address = wait_for(lambda: listening.search(self._server.errors()), "its address")[1]
        url = f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": query})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as answer:
            return {sample["metric"][label] for sample in json.load(answer)["data"]["result"]}

    def firing(self):
        names = self.ask('ALERTS{alertstate="firing"}', "alertname")
        return {name.removeprefix("Halvard") for name in names}
