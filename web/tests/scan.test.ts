// A scan that is steered, plotted, searched and fetched on the page.

import assert from "node:assert/strict";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import type { Run } from "../src/api/types";
import { download, launch, open, panel, plotReads, press, shows } from "./browser";
import { Cluster, eventually, type Child } from "./cluster";

const facility = (folder: string) => `
[[instrument]]
name = "x"
pulse_hz = 10
window_pulses = 2
export = "${folder}/{sample}_{run}.nxs"
processes = { workers = 1, nodes = 1 }
bank = [{ name = "a", width = 4, height = 1, first_id = 1 }]
sensor = [{ name = "heat", unit = "K" }, { name = "omega", unit = "deg" }]
`;

const say = (source: Child, line: object) =>
  source.process.stdin.write(`${JSON.stringify(line)}\n`);

/** A link keeps the scan and its normalisation, even once another scan is the newest. */
async function checkLinks(page: Page, follow: (address: string) => Promise<Page>) {
  await press(panel(page, "Scan"), "Counts");
  await eventually(() => assert.match(page.url(), /newest_scan=rock.*scan_per=run/));
  await plotReads(panel(await follow(page.url()), "Scan"), 0.5, "20: 16 ± 4");
  const older = await follow(page.url().replace("newest_scan=rock", "newest_scan=old"));
  await shows(panel(older, "Scan"), "old & roll has 0 finished runs.");
}

async function checkFile(runs: Locator, path: string) {
  const { content } = await download(runs, "NeXus");
  assert(content.equals(await readFile(path)));
}

async function checkResults(cluster: Cluster, page: Page) {
  for (const run of [1, 2, 3])
    await cluster.publish("x", run, { name: "d", value: run + 0.5, error: 0.25, unit: "Å" });
  await page.reload();
  const scan = panel(page, "Scan");
  await scan.getByLabel("Show").selectOption("d (Å)");
  await plotReads(scan, 0.5, "20: 2.5 ± 0.25");
  assert.match((await download(scan, "CSV")).content.toString(), /,d \(Å\),d_error\n.*,1.5,0.25\n/);
}

test("a scan is queued, paused, plotted against its motor, searched and fetched", async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "halvard-files-"));
  const cluster = await Cluster.start(facility(folder));
  const browser = await launch();
  const page = await open(t, browser, cluster.signedIn);
  t.after(async () => {
    await Promise.all([cluster.close(), browser.close()]);
    await rm(folder, { recursive: true });
  });
  const send = (name: string) => cluster.spawn("send", "x", name, "--own-watermarks");
  const [timing, bank, sample] = [send("timing"), send("a"), send("sample")];
  await Promise.all([timing, bank, sample].map((source) => source.speaks()));
  let pulse = 10;
  const playWindow = (omega: number, events: number) => {
    for (const end = pulse + 2; pulse < end; pulse++) {
      const readings = Object.entries({ heat: 4, omega }).map(([name, value]) => ({
        name,
        value,
        pulse,
      }));
      say(timing, { pulses: [{ pulse, time_ns: pulse * 1e8, charge_uah: 2 }], closed: pulse + 1 });
      say(sample, { readings, closed: pulse + 1 });
      say(bank, { pulse, events, closed: pulse + 1 });
      bank.process.stdin.write(new Uint8Array(new Int32Array(2 * events).fill(1).buffer));
    }
  };
  const run = (id: number) => cluster.api<Run>(`instruments/x/runs/${id}`);
  const order = async (action: string, name: string) => {
    await press(page, `${action} run`);
    const dialog = page.getByRole("dialog");
    await dialog.getByRole("combobox", { name: "Count until" }).selectOption("a proton charge");
    for (const [label, text] of Object.entries({ Sample: name, Scan: "rock & roll", µAh: "4" }))
      await dialog.getByLabel(label, { exact: true }).fill(text);
    await press(dialog, action);
    await dialog.waitFor({ state: "detached" });
  };
  await order("Start", "MnF2");
  await order("Queue", "MnF2");
  await order("Queue", "empty can");
  await shows(page.getByRole("log"), /The run is queued\.$/);
  await press(page, "Pause run");
  await shows(panel(page, "Run"), "paused");
  playWindow(99, 50);
  await eventually(async () => assert.equal((await run(1)).exposure.events, 100));
  await press(page, "Resume run");
  await shows(page.getByRole("log"), "The run resumes at pulse 12.");
  playWindow(30, 2);
  playWindow(20, 8);

  await page.getByRole("link", { name: "Runs", exact: true }).click();
  const [scan, runs] = [panel(page, "Scan"), panel(page, "Runs")];
  await shows(scan, "rock & roll has 2 finished runs.");
  playWindow(10, 18);
  await shows(scan, "rock & roll has 3 finished runs.");
  await plotReads(scan, 0.5, "20: 4 ± 1");
  assert.deepEqual((await download(scan, "CSV")).content.toString().trim().split("\n"), [
    "omega (deg),heat (K),run,counts,charge_uah,counts_per_uah,error_per_uah",
    "30,4,1,4,4,1,0.5",
    "20,4,2,16,4,4,1",
    "10,4,3,36,4,9,1.5",
  ]);
  await checkLinks(page, (address) => open(t, browser, address));

  await runs.getByLabel("Search by").selectOption("sample");
  await runs.getByLabel("Search for").fill("empty can");
  await press(runs, "Search");
  await eventually(async () => assert.equal(await runs.getByRole("row").count(), 2));
  await checkFile(runs, join(folder, "empty can_3.nxs"));
  await checkResults(cluster, page);
});
