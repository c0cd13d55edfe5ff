// What the page shows while no pulses come.

import assert from "node:assert/strict";
import { test } from "node:test";
import { coverageOf, launch, open, press, shows } from "./browser";
import { eventually } from "./cluster";
import { KnownSources, settled, startKnownCluster } from "./known-run";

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

test("after a restart of an idle cluster, a page clears its view from the next window", async (t) => {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const browser = await launch();
  const before = await KnownSources.join(cluster);
  await cluster.command("known", { command: "start_run", at: 200 });
  await cluster.command("known", { command: "stop_run", at: 210 });
  before.play(200, 210);
  await before.signOff();
  await settled(cluster, 1);
  await cluster.backUp();

  const page = await open(t, browser, `${cluster.url}#instrument=known`);
  t.after(() => browser.close());
  await press(page, "Clear my view");
  const after = await KnownSources.join(cluster);
  after.play(210, 220);
  await after.signOff();
  await shows(coverageOf(page), /^1,050 counts.*210–219/);
});
