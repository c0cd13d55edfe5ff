// An image within a range of another quantity.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { State } from "../src/api/types";
import { coverageOf, launch, open, panel, pointAt, press, shows } from "./browser";
import { eventually } from "./cluster";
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
});
