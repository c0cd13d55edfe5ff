// What the page shows of runs that were paused, changed their band, or lacked a bank.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { coverageOf, download, launch, open, panel, plotReads, shows } from "./browser";
import { eventually } from "./cluster";
import { KnownSources, settled, startKnownCluster } from "./known-run";

const REGIONS = JSON.stringify([{ index: 0, shape: { bank: "north", rectangle: [6, 3, 1, 1] } }]);

async function setUp(t: TestContext) {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const browser = await launch();
  t.after(() => browser.close());
  return {
    cluster,
    sources: await KnownSources.join(cluster),
    order: (command: string, fields: object) => cluster.command("known", { command, ...fields }),
    view: (address: string) => open(t, browser, `${cluster.url}#instrument=known&${address}`),
  };
}

test("a region's counts are not divided by the time for which the run was paused", async (t) => {
  const { cluster, sources, order, view } = await setUp(t);
  await order("start_run", { at: 100 });
  sources.play(100, 112);
  await eventually(async () => {
    assert.equal(
      (await cluster.api<{ state: string }>("instruments/known/runs/1")).state,
      "running",
    );
  });
  await order("pause_run", { at: 115 });
  await order("resume_run", { at: 120 });
  await order("stop_run", { at: 124 });
  sources.play(112, 124);
  await sources.signOff();
  await settled(cluster, 1);

  const page = await view(`regions=${REGIONS}`);
  await plotReads(panel(page, "Against a sensor"), 0.98, "300: 1000 ± 37.8");
});

test("a change of the band is listed while it waits, and the regions' plots outlast it", async (t) => {
  const { sources, order, view } = await setUp(t);
  const page = await view(`regions=${REGIONS}`);
  const hasWindows = (count: number) =>
    eventually(async () => {
      const { content } = await download(panel(page, "Regions against time"), "CSV");
      assert.equal(String(content).trim().split("\n").length - 1, count);
    });
  // A new page would begin with only the last 50.
  for (let windows = 20; windows <= 80; windows += 20) {
    sources.play(60 + 2 * windows, 100 + 2 * windows);
    await hasWindows(windows);
  }
  await order("set_description", { at: 270, parts: { band: { wavelength_start: 0.1 } } });
  await page.getByRole("link", { name: "Setup" }).click();
  await shows(panel(page, "Pending"), "The description changes at pulse 270");
  await page.getByRole("link", { name: "Live" }).click();
  await order("set_description", { at: 272, parts: { "sensor/pressure": { unit: "bar" } } });
  sources.play(260, 280);
  await shows(page.locator("body"), "pressure");
  await shows(coverageOf(page), /279/);
  await hasWindows(90);
});

test("a run that is laid over a spectrum says that it has gaps", async (t) => {
  const { cluster, sources, order, view } = await setUp(t);
  for (const first of [200, 210]) {
    await order("start_run", { at: first });
    await order("stop_run", { at: first + 10 });
  }
  sources.play(200, 210, (name) => name !== "south");
  sources.lose("south", 200, 210);
  sources.play(210, 220);
  await sources.signOff();
  await settled(cluster, 2);

  const page = await view("sum=run:2&spectrum=tof&per=charge&compare=[1,2]");
  await plotReads(panel(page, "Spectrum"), 0.75, /Run 1 \(with gaps\) 200 .* Run 2 202 /);
});
