// Published results, on the live page and in the list of runs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launch, open, panel, plotReads, pointAt, press, shows } from "./browser";
import { HOSTILE_UNIT, startKnownRun } from "./known-run";

test("each kind of result is shown as it is published, and says when it is out of date", async (t) => {
  const cluster = await startKnownRun();
  const browser = await launch();
  const page = await open(t, browser, `${cluster.url}#instrument=known`);
  t.after(() => Promise.all([cluster.close(), browser.close()]));
  const publish = (result: object) => cluster.publish("known", 1, result);
  const results = panel(page, "Results");
  await panel(page, "Detector").waitFor();
  assert.equal(await results.count(), 0);

  await publish({ name: "centre", value: 3.1356789, error: 0.00021, unit: HOSTILE_UNIT });
  await shows(results, `3.13568 ± 2.1e-4 ${HOSTILE_UNIT}`);
  const { first_pulse } = await cluster.api<{ first_pulse: number }>("instruments/known/runs/1");
  await publish({ name: "centre", value: 4, error: 1, pulses: [first_pulse, first_pulse] });
  await shows(results, /4 ± 1 · out of date: it lacks the last .*version 2/s);

  const axes = [{ name: "q", unit: "1/angstrom", edges: [0, 2, 4, 6] }];
  await publish({ name: "line", value: [1, 5, null], error: [1, 2, null], axes });
  await plotReads(results, 0.5, "3: 5 ± 2");
  await publish({ name: "line", value: [1, 7, null], error: [1, 2, null], axes });
  await plotReads(results, 0.5, "3: 7 ± 2");

  await publish({ name: "strain", value: [-1, -2, -3, -4], shape: [2, 2] });
  await press(results, "strain");
  await results.locator(".map").waitFor();
  assert.equal((await pointAt(results, 0.25, 0.25))[0], "0, 1: -3");

  const columns = [
    { name: "hkl", value: ["<b>111"] },
    { name: "d", unit: "Å", value: [3.5], error: [0.25] },
  ];
  await publish({ name: "peaks", columns });
  await press(results, "peaks");
  await shows(results, /d \(Å\).*<b>111.*3\.5 ± 0\.25/s);

  await page.getByRole("link", { name: "Runs" }).click();
  await shows(page.locator("main"), "centre 4 ± 1 (out of date)");
});

test("a curve on the page follows the versions of its factor", async (t) => {
  const cluster = await startKnownRun();
  const browser = await launch();
  const recipe = encodeURIComponent(JSON.stringify({ factor: "gain" }));
  const page = await open(t, browser, `${cluster.url}#instrument=known&curve=d&recipe=${recipe}`);
  t.after(() => Promise.all([cluster.close(), browser.close()]));
  const curve = panel(page, "Curve");
  await shows(curve, "has no result 'gain'");
  const axes = [{ name: "d_spacing", edges: [0, 0.4, 0.8, 1.2, 1.6, 2] }];
  for (const version of [1, 2]) {
    await cluster.publish("known", 1, { name: "gain", value: Array(5).fill(2 - version), axes });
    await shows(curve, `gain version ${version}`);
  }
  await plotReads(curve, 0.7, /^1.4: 0\b/);
});
