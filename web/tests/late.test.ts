// A finished run gains late events while its totals are on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { coverageOf, launch, open, press, shows } from "./browser";
import { startKnownRun } from "./known-run";

test("a run's late events can be shown with its totals, or alone", async (t) => {
  const cluster = await startKnownRun();
  const browser = await launch();
  const sendLate = async () => {
    const north = cluster.spawn("send", "known", "north", "--own-watermarks");
    north.process.stdin.write(`${JSON.stringify({ pulse: 105, late: true, events: 1 })}\n`);
    north.process.stdin.write(new Uint8Array(Int32Array.of(102, 1500).buffer));
    north.process.stdin.end(`${JSON.stringify({ sign_off: true })}\n`);
    assert.equal(await north.ended, 0, north.errors);
  };
  const page = await open(t, browser, `${cluster.url}#instrument=known`);
  t.after(() => Promise.all([cluster.close(), browser.close()]));
  await shows(coverageOf(page), "Run 1 · 2,625 counts");
  assert.equal(await page.getByText("With late").count(), 0);

  await sendLate();
  await press(page, "With late");
  await shows(coverageOf(page), "Run 1 · with late events · 2,626 counts · 2.6 s · 12.5 µAh");
  await sendLate();
  await shows(coverageOf(page), "2,627 counts");
  await press(page, "Only late");
  await shows(coverageOf(page), "only late events · 2 counts");
  await press(page, "On time");
  await shows(coverageOf(page), "Run 1 · 2,625 counts");
});
