// What the page shows while timing declares no pulses, and a sensor goes on.

import assert from "node:assert/strict";
import { test } from "node:test";
import { coverageOf, launch, open, press, shows } from "./browser";
import { eventually } from "./cluster";
import { KnownSources, startKnownCluster } from "./known-run";

test("after 600 windows without beam, a new page clears its view from now", async (t) => {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const browser = await launch();
  const first = await open(t, browser, `${cluster.url}#instrument=known`);
  t.after(() => browser.close());
  const sources = await KnownSources.join(cluster);
  let end = 220;
  sources.play(200, end);
  await shows(coverageOf(first), /219/);

  while (end < 7000) sources.skip((end += 10), 300);
  await shows(coverageOf(first), new RegExp(`${end - 1}`));
  const page = await open(t, browser, `${cluster.url}#instrument=known`);
  await press(page, "Clear my view");
  await eventually(() => assert.match(page.url(), new RegExp(`since(:|%3A)${end}`)));
  await sources.signOff();
});
