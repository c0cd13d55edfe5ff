// An image within a range of another quantity.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Run, State } from "../src/api/types";
import { coverageOf, launch, open, panel, pointAt, press, shows } from "./browser";
import { Cluster, eventually, example } from "./cluster";
import { startKnownRun } from "./known-run";

test("a cut image is a map that names its range, and a rebin keeps that", async (t) => {
  const cluster = await startKnownRun();
  const browser = await launch();
  const page = await open(t, browser, `${cluster.signedIn}&instrument=known&sum=run:1&map=past`);
  t.after(() => Promise.all([cluster.close(), browser.close()]));
  const words = ["--axis=row:4", "--axis=column:8", "--banks=north", "--where=tof=1:"];
  await cluster.run("reduce", "known", "past", "--run=1", ...words);
  await shows(coverageOf(page, "Map"), "1 ≤ Time of flight (µs)");
  await eventually(async () =>
    assert.match((await pointAt(panel(page, "Map"), 0.5, 0.3))[0] ?? "", /^Column \d, Row \d: /),
  );

  await cluster.run("histogram", "add", "known", "edge", ...words);
  await page.getByRole("link", { name: "Setup" }).click();
  const row = page.getByRole("row").filter({ hasText: "edge" });
  await shows(row, "north, 1 ≤ Time of flight (µs)");
  await press(row, "Rebin");
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel("Bins", { exact: true }).first().fill("2");
  await press(dialog, "Rebin");
  await shows(row, "Row, 0 to 4, 2 bins");
  const { histograms } = await cluster.api<State>("instruments/known/state");
  assert.deepEqual(histograms.find(({ name }) => name === "edge")?.where?.tof?.range, [1, null]);

  await press(page, "Add a histogram");
  await dialog.getByLabel("Name").fill("typed");
  await press(dialog, "One more range");
  await press(dialog, "One more range");
  await dialog.getByLabel("Below").first().fill("2.5");
  await press(dialog, "Add");
  await shows(page.locator("body"), "Two ranges are of Wavelength.");
  await press(dialog, "One range fewer");
  await press(dialog, "Add");
  await shows(page.getByRole("row").filter({ hasText: "typed" }), "Wavelength (Å) < 2.5");
});

test("an axis and a range take vectors, and a run a preset on a result", async (t) => {
  const cluster = await Cluster.start(await example("crystal"));
  const browser = await launch();
  const page = await open(t, browser, `${cluster.signedIn}&instrument=crystal&tab=setup`);
  t.after(() => Promise.all([cluster.close(), browser.close()]));
  cluster.spawn("generate", "crystal", "--rate", "10k");
  const dialog = page.getByRole("dialog");
  await press(page.getByRole("row").filter({ hasText: "h0l" }), "Rebin");
  await dialog.getByLabel("Along", { exact: true }).nth(1).fill("1 1 0");
  await dialog.getByLabel("Along", { exact: true }).nth(2).fill("1, -1, 0");
  await press(dialog, "Rebin");
  const state = () => cluster.api<State>("instruments/crystal/state");
  await eventually(async () => {
    const { axes, where } = (await state()).histograms.find(({ name }) => name === "h0l") ?? {};
    const found = [axes?.map(({ vector }) => vector), where?.k?.vector, where?.k?.range];
    assert.deepEqual(found, [
      [undefined, [1, 1, 0]],
      [1, -1, 0],
      [-0.1, 0.1],
    ]);
  });

  await page.getByRole("link", { name: "Live" }).click();
  await press(page, "Start run");
  await dialog.getByLabel("Count until").selectOption("a published result is precise enough");
  await dialog.getByLabel("Relative error", { exact: true }).fill("0.01");
  await dialog.getByLabel("Result's name").fill("centre");
  await dialog.getByLabel("Seconds at most").fill("600");
  await press(dialog, "Start");
  await eventually(async () => assert.equal((await state()).run?.state, "running"));
  await cluster.publish("crystal", 1, { name: "centre", value: 3, error: 0.02 });
  await eventually(async () => {
    const run = await cluster.api<Run>("instruments/crystal/runs/1");
    assert.deepEqual([run.state, run.preset.result], ["finished", "centre"]);
  });
});
