// Steering a live instrument from the page.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Run, State } from "../src/api/types";
import { BankOnScreen, coverageOf, download, launch, open, panel, press, shows } from "./browser";
import { Cluster, eventually, example } from "./cluster";
import { HOSTILE_TITLE } from "./known-run";

let cluster: Cluster;
let browser: Browser;
before(async () => {
  cluster = await Cluster.start(await example("small"));
  browser = await launch();
  cluster.spawn("generate", "small", "--rate", "100k");
});
after(async () => {
  await cluster.close();
  await browser.close();
});

const state = () => cluster.api<State>("instruments/small/state");
const tab = (page: Page, name: string) => page.getByRole("link", { name, exact: true }).click();

/** Fills in the open dialog, presses its button, and returns the pulse that the notice names. */
async function submit(page: Page, action: string, fields: Record<string, string>, notice: string) {
  const dialog = page.getByRole("dialog");
  for (const [label, value] of Object.entries(fields)) {
    await dialog.getByLabel(label, { exact: true }).fill(value);
  }
  await press(dialog, action);
  await dialog.waitFor({ state: "detached" });
  const [pulse = 0] = await shows(
    page.getByRole("log"),
    new RegExp(`${notice} at pulse (\\d+)\\.$`),
  );
  return pulse;
}

async function finishedRun(title: string): Promise<Run & { first_pulse: number }> {
  return eventually(async () => {
    const { runs } = await cluster.api<{ runs: (Run & { first_pulse: number })[] }>(
      "instruments/small/runs",
    );
    const run = runs.find((one) => one.title === title && one.state === "finished");
    assert(run, `no finished run is titled ${title}`);
    return run;
  });
}

test("without a token the page watches, and with one it steers until that is revoked", async (t) => {
  const page = await open(t, browser, cluster.url);
  await shows(coverageOf(page), /[1-9][\d,]* counts/);
  assert(await page.getByRole("button", { name: "Start run" }).isDisabled());

  const token = (await cluster.run("token", "create", "ana", "--steer", "small")).trim();
  await page.goto(`${cluster.url}#token=${token}`);
  await page.getByRole("button", { name: "Sign out ana" }).waitFor();
  assert(!page.url().includes(token), "a shared address carries no token");
  await page.getByRole("button", { name: "Start run", disabled: false }).waitFor();

  await cluster.run("token", "revoke", "ana");
  await shows(
    page.getByRole("log"),
    "You are not signed in: the token is wrong or has been revoked",
  );
  await page.getByRole("button", { name: "Start run", disabled: true }).waitFor();
  await shows(coverageOf(page), /[1-9][\d,]* counts/);
  await press(page, "Sign in");
  await page.getByLabel("Token").fill(cluster.token);
  await press(page.getByRole("dialog"), "Sign in");
  await page.getByRole("button", { name: "Start run", disabled: false }).waitFor();
});

test("a run starts with its title, shows in the overview, and stops", async (t) => {
  const page = await open(t, browser, cluster.signedIn);
  await press(page, "Start run");
  const first = await submit(page, "Start", { Title: HOSTILE_TITLE }, "The run starts");
  await shows(page.getByRole("heading", { level: 1 }), HOSTILE_TITLE);
  await shows(coverageOf(page), new RegExp(`^Run \\d.* pulses ${first}–`));

  const overview = await open(t, browser, `${cluster.url}#tab=overview`);
  const card = overview.getByRole("link", { name: "small" });
  await shows(card, HOSTILE_TITLE);
  await shows(card, /Healthy.*Count rate\d[\d.]+ k events\/s\s*Beam\d{4}/);

  await press(page, "Stop run");
  const end = await submit(page, "Stop", {}, "The run stops");
  const run = await finishedRun(HOSTILE_TITLE);
  assert.deepEqual([run.first_pulse, run.exposure.pulses], [first, end - first]);
});

test("a run counts until a preset time, charge or count", async (t) => {
  const page = await open(t, browser, cluster.signedIn);
  const presets: [string, string, string, (run: Run) => boolean][] = [
    ["a time", "Seconds", "0.5", (run) => run.exposure.pulses === 30],
    ["a proton charge", "µAh", "0.2", (run) => Math.abs(run.exposure.charge_uah - 0.205) <= 0.005],
    [
      "a number of counts in monitor",
      "Counts",
      "300",
      (run) => (run.exposure.monitors.monitor ?? 0) >= 300,
    ],
  ];
  for (const [goal, unit, amount, reached] of presets) {
    await eventually(async () => assert.equal((await state()).run, null));
    await page.reload();
    await shows(page.getByRole("heading", { level: 1 }), "No run in progress");
    await press(page, "Start run");
    await page.getByRole("combobox", { name: "Count until" }).selectOption(goal);
    await submit(page, "Start", { Title: goal, [unit]: amount }, "The run starts");
    const run = await finishedRun(goal);
    assert(reached(run), JSON.stringify(run.exposure));
  }
});

test("older runs are a page away, and the CSV has them all", async (t) => {
  const page = await open(t, browser, cluster.signedIn);
  // Pages of three, for the four runs so far.
  await page.route(/\/runs(\?|$)/, (route) => {
    const url = new URL(route.request().url());
    url.searchParams.set("limit", "3");
    return route.continue({ url: url.href });
  });
  await tab(page, "Runs");
  const runs = panel(page, "Runs");
  await shows(runs, /Run 4.*Run 3.*Run 2/s);
  await press(runs, "Older runs");
  await shows(runs, "Run 1");
  assert.equal(await runs.getByRole("link").count(), 1);
  assert.equal(await runs.getByRole("button", { name: "Older runs" }).count(), 0);
  const { content } = await download(runs, "CSV");
  assert.deepEqual(content.toString().match(/^\d+(?=,)/gm), ["4", "3", "2", "1"]);
  await press(runs, "Newer runs");
  await shows(runs, "Run 4");
});

test("a histogram is added, filled from the run's start, rebinned and removed", async (t) => {
  const page = await open(t, browser, `${cluster.signedIn}&tab=setup&spectrum=extra`);
  await press(page, "Start run");
  const begin = await submit(page, "Start", { Title: "rebinning" }, "The run starts");
  await page.getByRole("button", { name: "Stop run" }).waitFor();
  await press(page, "Add a histogram");
  await page.getByLabel("Name").fill("extra");
  const range = () =>
    Promise.all(["From", "To"].map((end) => page.getByLabel(end, { exact: true }).inputValue()));
  const { axis } = (await state()).histograms.find(({ name }) => name === "d_spacing") ?? {};
  await page.getByLabel("Quantity").selectOption("d_spacing");
  assert.deepEqual(await range(), [String(axis?.low), String(axis?.high)]);
  await page.getByLabel("Quantity").selectOption("tof");
  assert.deepEqual(await range(), ["0", "16667"]);
  await page.getByLabel("Bins", { exact: true }).fill("999999999");
  await press(page.getByRole("dialog"), "Add");
  await shows(page.getByRole("dialog").getByRole("log").locator(".bad"), /bins/);
  await page.getByLabel("Also fill it").check();
  const added = await submit(page, "Add", { Bins: "50" }, "The histogram extra starts");
  assert(added > begin);
  assert.equal(await page.getByRole("log").locator(".bad").count(), 0, "the old error is gone");
  await tab(page, "Live");
  await shows(panel(page, "Spectrum").locator("option:checked"), "extra");
  await shows(coverageOf(page, "Spectrum"), `pulses ${begin}–`);

  await tab(page, "Setup");
  const row = page.getByRole("row", { name: "extra" });
  await press(row, "Rebin");
  const rebinned = await submit(page, "Rebin", { Bins: "20" }, "The histogram extra is rebinned");
  await shows(row, "0 to 16667 µs, 20 bins");
  await tab(page, "Live");
  await shows(coverageOf(page, "Spectrum"), `pulses ${rebinned}–`);

  await tab(page, "Setup");
  await press(row, "Remove");
  await submit(page, "Remove", {}, "The histogram extra ends");
  await row.waitFor({ state: "detached" });
  await cluster.run("run", "stop", "small");
});

test("a region gets a spectrum from its pulse on, and can be masked", async (t) => {
  const page = await open(t, browser, `${cluster.signedIn}&bank=bank1&sum=last:60`);
  await shows(coverageOf(page), /[1-9][\d,]* counts/);
  await press(page, "Rectangle");
  await (await BankOnScreen.find(page, [128, 64])).drag([10.5, 10.5], [29.5, 19.5]);
  await press(page, "Record its spectrum");
  const from = await submit(page, "Add", { Name: "patch" }, "The histogram patch starts");
  await shows(coverageOf(page, "Region"), `pulses ${from}–`);
  assert.equal((await state()).histograms.find(({ name }) => name === "patch")?.region_pixels, 200);

  await press(panel(page, "Region"), "Mask");
  await submit(page, "Mask", {}, "The mask changes");
  await press(page, "Current window");
  const bank = await BankOnScreen.find(page, [128, 64]);
  await eventually(async () => assert.equal(await bank.colour(25.5, 15.5), "#59626f"));
  // Its lowest row is 44, and ids start at 1.
  assert.deepEqual((await state()).mask[0], [1 + 44 * 128 + 10, 1 + 44 * 128 + 29]);
  await press(panel(page, "Region"), "Remove");
  await submit(page, "Remove", {}, "The histogram patch ends");
});

test("removing a region spares a histogram that took its name meanwhile", async (t) => {
  const order = (fields: object) => cluster.command("small", { name: "taken", ...fields });
  const idNow = async () => (await state()).histograms.find(({ name }) => name === "taken")?.id;
  const axis = { quantity: "tof", low: 0, high: 8000, bins: 2 };
  const shape = { bank: "bank1", rectangle: [1, 1, 2, 2] };
  await order({ command: "set_histogram", axis, region: shape });
  const regions = JSON.stringify([{ index: 0, shape, histogram: "taken" }]);
  const page = await open(t, browser, `${cluster.signedIn}&sum=last:60&regions=${regions}`);
  await shows(coverageOf(page, "Region"), /counts/);
  await press(panel(page, "Region"), "Remove");
  const dialog = page.getByRole("dialog");
  await dialog.waitFor();

  const first = await idNow();
  await order({ command: "set_histogram", axis });
  await eventually(async () => assert.notEqual(await idNow(), first));
  const answer = page.waitForResponse((response) => response.url().endsWith("/commands"));
  await press(dialog, "Remove");
  assert.equal((await answer).status(), 409);
  assert.notEqual(await idNow(), undefined);
});

test("the mask and the vetoes are changed by hand", async (t) => {
  const page = await open(t, browser, `${cluster.signedIn}&tab=setup`);
  await press(page, "Change the mask");
  await page.getByRole("textbox").fill("5, 9-x");
  await press(page, "Apply");
  await shows(page.getByRole("dialog").getByRole("log"), '"9-x" is neither');
  await page.getByRole("textbox").fill("10,001-10,100");
  await press(page, "Apply");
  await shows(page.getByRole("dialog").getByRole("log"), '"10,001" seems to have a thousands');
  await page.getByRole("textbox").fill("7, 10,894");
  await press(page, "Apply");
  await shows(page.getByRole("dialog").getByRole("log"), '"10,894" seems to have a thousands');
  // Ids end at 18,192.
  await page.getByRole("textbox").fill("5,\n100 - 199, 18188-20000");
  await submit(page, "Apply", {}, "The mask changes");
  await shows(panel(page, "Mask"), "106 masked: 5, 100-199, 18188-");

  await press(page, "Change the vetoes");
  await page.getByRole("textbox").fill("0x6");
  await submit(page, "Apply", {}, "The vetoes change");
  await eventually(async () => assert.equal((await state()).veto_mask, 6));
});

test("the history of orders goes back by pages", async (t) => {
  const page = await open(t, browser, cluster.url);
  await cluster.run("mask", "set", "small", "4242");
  for (let order = 0; order < 20; order++) await cluster.run("mask", "clear", "small");
  await tab(page, "Orders");
  await shows(panel(page, "Orders"), /set mask\s*no pixel/);
  await press(page, "Older orders");
  await shows(panel(page, "Orders"), /set mask\s*4242/);
});
