// What an open page shows when the instrument's description changes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { coverageOf, download, launch, open, panel, shows } from "./browser";
import { eventually } from "./cluster";
import { followed, settled, KnownSources, startKnownCluster, startKnownRun } from "./known-run";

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

test("a spectrum says that its axis ignores a calibration's TZERO", async (t) => {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const sources = await KnownSources.join(cluster);
  const table = Array.from({ length: 32 }, () => [5000, 0, 100]).flat();
  const parts = { "calibration/north": { table } };
  await cluster.command("known", { command: "set_description", at: 200, parts });
  sources.play(200, 210);
  await sources.signOff();

  const browser = await launch();
  const view = "instrument=known&sum=pulses:200-209&spectrum=wavelength";
  const page = await open(t, browser, `${cluster.url}#${view}`);
  t.after(() => browser.close());
  await shows(panel(page, "Spectrum"), "Bank 'north' has a TZERO of as much as 100 us");
});

test("a new page gives no reading from before a change of unit in the new unit", async (t) => {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const browser = await launch();
  const sources = await KnownSources.join(cluster);
  const parts = { "sensor/temperature": { unit: "mK" } };
  await cluster.command("known", { command: "set_description", at: 112, parts });
  // The temperature is 200 before that pulse, and 300 from it on.
  sources.play(100, 102);
  await followed(cluster);
  sources.play(102, 124);
  await sources.signOff();

  const page = await open(t, browser, `${cluster.url}#instrument=known`);
  t.after(() => browser.close());
  await shows(coverageOf(page), /123/);
  await eventually(async () => {
    const { content } = await download(panel(page, "Rate and sensors"), "CSV");
    const [headings = [], ...rows] = String(content)
      .trim()
      .split("\n")
      .map((row) => row.split(","));
    const column = headings.findIndex((heading) => heading.includes("temperature (mK)"));
    assert.deepEqual(new Set(rows.map((row) => row[column])), new Set(["", "300"]));
  });
});

test("a run is shown with the banks that it had, and the present with those of now", async (t) => {
  const cluster = await startKnownRun();
  t.after(() => cluster.close());
  const facility = await cluster.read("facility.toml");
  const south = 'name = "south", width = 4, height = 4, first_id = 501';
  const west = 'name = "west", width = 2, height = 2, first_id = 901';
  await cluster.write("facility.toml", facility.replace(south, west));
  await cluster.run("reload");
  const browser = await launch();
  t.after(() => browser.close());

  const old = await open(t, browser, `${cluster.url}#instrument=known&sum=run:1`);
  await shows(coverageOf(old), /Run 1 · 2,625 counts/);
  await shows(panel(old, "Detector"), /north\s*south/);
  const { content } = await download(panel(old, "Detector"), "CSV");
  assert.match(String(content), /south/);
  assert.doesNotMatch(String(content), /west/);

  const now = await open(t, browser, `${cluster.url}#instrument=known&sum=last:1`);
  await shows(panel(now, "Detector"), /north\s*west/);
});
