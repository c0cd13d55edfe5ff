// What an open page shows when the instrument's description changes.

import { test } from "node:test";
import { coverageOf, launch, open, shows } from "./browser";
import { settled, KnownSources, startKnownCluster } from "./known-run";

test("an open page says that a sum spans descriptions, and shows a new sensor", async (t) => {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const browser = await launch();
  const page = await open(t, browser, `${cluster.url}#instrument=known&sum=run`);
  t.after(() => browser.close());
  const order = (command: string, fields: object) =>
    cluster.command("known", { command, ...fields });

  const sources = await KnownSources.join(cluster);
  await order("start_run", { at: 200 });
  await order("set_description", {
    at: 205,
    parts: { "calibration/north": { difc: [4000, 4000] }, "sensor/pressure": { unit: "bar" } },
  });
  await order("stop_run", { at: 210 });
  sources.play(200, 210);
  await sources.signOff();
  await settled(cluster, 1);

  await shows(page.locator("body"), "pressure");
  await shows(coverageOf(page), "Run 1 · 1,050 counts · 1 s · 5 µAh · spans descriptions 0–1");
});
