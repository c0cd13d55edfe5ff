// Under a band, the page says how far a changing beam may have put its rates off.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { coverageOf, download, launch, open, panel, press, shows } from "./browser";
import { eventually, type Cluster } from "./cluster";
import { KnownSources, settled, startKnownCluster } from "./known-run";

const REGIONS = JSON.stringify([{ index: 0, shape: { bank: "north", rectangle: [6, 3, 1, 1] } }]);

let cluster: Cluster;
let browser: Browser;
before(async () => {
  cluster = await startKnownCluster();
  browser = await launch();
});
after(async () => {
  await cluster.close();
  await browser.close();
});

test("a region's errors include its windows' doubts, and the first has no rate", async (t) => {
  const order = (command: string, fields: object) =>
    cluster.command("known", { command, ...fields });
  const sources = await KnownSources.join(cluster);
  sources.chargeOf = (pulse) => pulse - 80;
  await order("set_description", { parts: { band: { wavelength_start: 0.1 } } });
  await order("start_run", { at: 100 });
  await order("stop_run", { at: 120 });
  sources.play(100, 120);
  await sources.signOff();
  await settled(cluster, 1);

  const page = await open(
    t,
    browser,
    `${cluster.url}#instrument=known&per=charge&regions=${REGIONS}`,
  );
  // Of the run's 560 µAh, the last pulse's 39 may still be in flight.
  await shows(coverageOf(page), "rates ±7.0%");
  const saves = (rate: number, doubt: number) =>
    eventually(async () => {
      const { content } = await download(panel(page, "Regions against time"), "CSV");
      const rows = content.toString().trim().split("\n");
      assert.match(rows[1] ?? "", /,101,1,,$/);
      const [value, error = NaN] = rows.at(-1)?.split(",").slice(-2).map(Number) ?? [];
      assert.equal(value, rate);
      assert(Math.abs(error / rate - Math.sqrt(1 / 200 + doubt ** 2)) < 1e-9, `${error}`);
    });
  await saves(200 / 77, 2 / 77);
  await press(page, "Per monitor");
  await shows(coverageOf(page), "rates ±7.5%");
  await saves(200 / 16, 2 / 75);
});
