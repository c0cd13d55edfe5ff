// What the page shows while no pulses come.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  coverageOf,
  download,
  launch,
  linkOf,
  open,
  panel,
  plotReads,
  press,
  shows,
} from "./browser";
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
  const fickle = await open(t, browser, `${cluster.url}#instrument=known`);
  t.after(() => browser.close());
  await press(page, "Clear my view");
  await press(fickle, "Clear my view");
  await press(fickle, "Current window");
  const after = await KnownSources.join(cluster);
  after.play(210, 220);
  await after.signOff();
  await shows(coverageOf(page), /^1,050 counts.*210–219/);
  await shows(coverageOf(fickle), /^210 counts.*218–219/);
});

test("a page that has seen only corrections clears its view from after the newest window", async (t) => {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const browser = await launch();
  const sources = await KnownSources.join(cluster);
  sources.play(200, 202);
  sources.play(202, 220, (name) => name !== "south");
  const first = await open(t, browser, `${cluster.url}#instrument=known`);
  await shows(coverageOf(first), /200–219/);

  // As from a gateway that has just started.
  const page = await open(t, browser, cluster.url);
  t.after(() => browser.close());
  await page.route("**/frames?last=*", (route) => route.fulfill({ json: { frames: [] } }));
  await page.goto(`${cluster.url}#instrument=known&sum=since:0`);
  await shows(coverageOf(page), /^2,082 counts/);
  sources.play(202, 206, (name) => name === "south");
  await shows(coverageOf(page), /^2,086 counts/);
  await press(page, "Clear my view");
  assert.match(await linkOf(page), /since:220/);
});

test("without beam the counts age, and readings are plotted and saved", async (t) => {
  const cluster = await startKnownCluster();
  t.after(() => cluster.close());
  const browser = await launch();
  const page = await open(t, browser, `${cluster.url}#instrument=known&sum=last:2`);
  t.after(() => browser.close());
  const sources = await KnownSources.join(cluster);
  sources.play(200, 220);
  await shows(coverageOf(page), /^2,100 counts/);
  for (let end = 230; end <= 620; end += 10) {
    sources.skip(end, 77);
    await shows(coverageOf(page), new RegExp(`${end - 1}`));
  }
  await shows(coverageOf(page), /^0 counts/);
  const trends = panel(page, "Rate and sensors");
  await plotReads(trends.locator(".strip").last(), 0.8, /77/);

  sources.play(620, 622);
  await shows(coverageOf(page), /^210 counts/);
  const rows = (await download(trends, "CSV")).content.toString().split("\n");
  assert.equal(rows.filter((row) => row.startsWith(",") && row.includes(",77,")).length, 40);
});
