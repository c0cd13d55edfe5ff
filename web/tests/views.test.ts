// Views of the run of known-run.ts whose settings have changed since, and tokens that do not work.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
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
import type { Cluster } from "./cluster";
import { KnownSources, settled, startKnownRun } from "./known-run";

let cluster: Cluster;
let browser: Browser;
const order = (command: string, fields: object) => cluster.command("known", { command, ...fields });
const view = (t: TestContext, rest = "") =>
  open(t, browser, `${cluster.url}#instrument=known&${rest}`);

before(async () => {
  cluster = await startKnownRun();
  browser = await launch();
});
after(async () => {
  await cluster.close();
  await browser.close();
});

async function signIn(page: Page, token: string): Promise<void> {
  await press(page, "Sign in");
  await page.getByLabel("Token").fill(token);
  await press(page.getByRole("dialog"), "Sign in");
}

test("a spectrum that lacks a bank throughout says so", async (t) => {
  const sources = await KnownSources.join(cluster);
  await sources.signOff((name) => name === "south");
  await order("start_run", { at: 200 });
  await order("stop_run", { at: 210 });
  sources.play(200, 210);
  await sources.signOff();
  await settled(cluster, 2);
  const page = await view(t, "sum=run:2&spectrum=tof&per=charge");
  await shows(coverageOf(page, "Spectrum"), "with gaps");
});

test("a past window is zoomed by the binning of its time", async (t) => {
  const axis = { quantity: "tof", low: 0, high: 40000, bins: 10 };
  await order("set_histogram", { name: "tof", axis, groups_per_bank: 1 });
  const page = await view(t, "sum=pulses:100-101&spectrum=tof&range=[7000,8000]");
  await plotReads(panel(page, "Spectrum"), 0.5, /^7500: 202 ±/);
});

test("a link keeps the chosen region", async (t) => {
  const regions = [0, 1].map((index) => ({
    index,
    shape: { bank: "north", rectangle: [index, 0, 1, 1] },
  }));
  const page = await view(t, `regions=${JSON.stringify(regions)}`);
  await press(panel(page, "Region"), "A");
  const again = await open(t, browser, await linkOf(page));
  await panel(again, "Region").getByRole("button", { name: "A", pressed: true }).waitFor();
});

test("a name that is taken is called so", async (t) => {
  const page = await view(t, `tab=setup&token=${cluster.token}`);
  await page.getByRole("button", { name: /^Add/ }).click();
  await page.getByLabel("Name").fill("tof");
  await press(page.getByRole("dialog"), "Add");
  await shows(page.getByRole("dialog"), "There is a histogram 'tof' already");
});

test("a command whose token has been revoked is refused, and the page goes on watching", async (t) => {
  const token = (await cluster.run("token", "create", "ana", "--steer", "known")).trim();
  const page = await view(t, `token=${token}`);
  await press(page, "Start run");
  await cluster.run("token", "revoke", "ana");
  const notices = page.getByRole("dialog").getByRole("log");
  await shows(notices, "You are not signed in");
  await press(page.getByRole("dialog"), "Start");
  await notices.getByRole("button").nth(1).waitFor();
  await shows(coverageOf(page), "Run 2");
});

test("the error of a wrong token goes when a right one is given", async (t) => {
  const page = await view(t);
  await signIn(page, "wrong");
  await shows(page.getByRole("log"), "You are not signed in");
  await signIn(page, cluster.token);
  await page.getByRole("button", { name: "Start run", disabled: false }).waitFor();
  assert.equal(await page.getByRole("log").innerText(), "");
});

test("a token that a word processor has changed is reported and dropped", async (t) => {
  const page = await view(t, `token=${cluster.token}…`);
  await shows(page.getByRole("log"), "You are not signed in");
  await shows(coverageOf(page), "Run 2");
});

test("a bank's spectrum is downloaded under the bank's name", async (t) => {
  const page = await view(t, "sum=run:1&spectrum=tof&bank=north");
  const { name } = await download(panel(page, "Spectrum"), "CSV");
  assert.equal(name, "known-tof-north-run-1-pulses-100-125.csv");
});

test("a backfill is not dropped in silence when its run ends", async (t) => {
  const sources = await KnownSources.join(cluster);
  await order("start_run", { at: 300 });
  await order("stop_run", { at: 310 });
  sources.play(300, 304);
  const page = await view(t, `tab=setup&token=${cluster.token}`);
  await page.getByRole("button", { name: /^Add/ }).click();
  await page.getByLabel("Name").fill("filled");
  await page.getByLabel("Also fill it").check();
  sources.play(304, 310);
  await sources.signOff();
  await shows(panel(page, "Run"), "No run in progress");
  await press(page.getByRole("dialog"), "Add");
  await shows(page.getByRole("dialog"), "Run 3 has ended");
});
