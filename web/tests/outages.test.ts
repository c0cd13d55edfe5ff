// What the page says during an outage, and what it has afterwards.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { coverageOf, download, launch, open, panel, press, shows } from "./browser";
import { Cluster, eventually, example, whilePaused } from "./cluster";

/** Playwright's running clock can undo a leap that comes while it fires a timer. */
async function skipTime(page: Page, milliseconds: number): Promise<void> {
  const now = () => page.evaluate(() => performance.now());
  const wanted = (await now()) + milliseconds;
  while ((await now()) < wanted) {
    await page.clock.fastForward(milliseconds);
    await sleep(200);
  }
}

let cluster: Cluster;
let browser: Browser;
before(async () => {
  // A stand-in would hide a paused worker.
  const text = (await example("small")).replace('name = "small"', "$&\nstand_in = false");
  cluster = await Cluster.start(text);
  browser = await launch();
  cluster.spawn("generate", "small", "--rate", "10k", "--run");
});
after(async () => {
  await cluster.close();
  await browser.close();
});

const badge = (page: Page) => page.locator(".top-bar").getByRole("status");
const twoLogNodes = async () => (await cluster.processes("log")).slice(0, 2);
const REGION = `regions=${JSON.stringify([{ index: 0, shape: { bank: "bank1", rectangle: [0, 0, 9, 9] } }])}`;

/** The first and the last pulse of each window that the regions' plot has. */
async function countedWindows(page: Page): Promise<[first: number, last: number][]> {
  const { content } = await download(panel(page, "Regions against time"), "CSV");
  const [heading = [], ...rows] = content
    .toString()
    .trim()
    .split("\n")
    .map((row) => row.split(","));
  const cell = (row: string[], name: string) => Number(row[heading.indexOf(name)]);
  return rows.map((row) => [cell(row, "first_pulse"), cell(row, "last_pulse")]);
}

async function countsAtLeast(page: Page, windows: number) {
  return eventually(async () => {
    const counted = await countedWindows(page);
    assert(counted.length >= windows, `${counted.length} windows are counted`);
    return counted;
  });
}

/** The page may also have filled in windows from before the `earlier` ones. */
function goesOnUnbroken(page: Page, earlier: [number, number][], more: number): Promise<void> {
  return eventually(async () => {
    const counted = await countedWindows(page);
    const start = counted.findIndex(([first]) => first === earlier[0]?.[0]);
    assert.deepEqual(counted[start], earlier[0]);
    assert(counted.length - start >= earlier.length + more, `${counted.length} are counted`);
    counted.slice(1).forEach(([first], index) => assert.equal(first - 1, counted[index]?.[1]));
  });
}

test("a source is not blamed, or offered for signing off, while nothing can be saved", async (t) => {
  const page = await open(t, browser, `${cluster.signedIn}&tab=health`);
  await panel(page, "Sources")
    .getByRole("button", { name: /^timing connected/ })
    .click();
  for (const victims of [await cluster.processes("ingest"), await twoLogNodes()]) {
    await whilePaused(victims, async () => {
      await shows(panel(page, "Problems"), victims[0]?.name ?? assert.fail());
      await shows(badge(page), "Stalled");
      assert.doesNotMatch(await panel(page, "Sources").innerText(), /absent/);
      assert.equal(await page.getByRole("button", { name: "Sign it off" }).count(), 0);
    });
    await shows(badge(page), "Live");
  }
});

test("an outage is never shown as idle", async (t) => {
  const page = await open(t, browser, cluster.url);
  await shows(badge(page), "Live");
  const words = await badge(page).evaluateHandle((element) => {
    const seen: string[] = [];
    const all = { subtree: true, childList: true, characterData: true };
    new MutationObserver(() => seen.push(element.textContent)).observe(element, all);
    return seen;
  });
  await whilePaused(await cluster.processes("root"), async () => {
    await shows(badge(page), "Stalled");
    assert(!(await words.jsonValue()).includes("Idle"));
  });
  await shows(badge(page), "Live");
});

test("the orders name the log when it is down", async (t) => {
  await whilePaused(await twoLogNodes(), async () => {
    const page = await open(t, browser, `${cluster.url}#tab=orders`);
    await panel(page, "Orders").getByText("the log does not give the orders").waitFor({
      timeout: 60_000,
    });
  });
});

test("regions keep their counts through a pause of both gateways, and a new sensor", async (t) => {
  const page = await open(t, browser, `${cluster.url}#${REGION}`);
  await shows(badge(page), "Live");
  await eventually(async () =>
    assert.match((await badge(page).getAttribute("title")) ?? "", /ready/),
  );
  await shows(panel(page, "Regions against time"), "A: 81 pixels");
  const earlier = await countsAtLeast(page, 40);
  await whilePaused(await cluster.processes("gateway"), async () => {
    await shows(badge(page), "Disconnected");
    await sleep(4000);
  });
  await goesOnUnbroken(page, earlier, 60);
  await cluster.command("small", {
    command: "set_description",
    parts: { "sensor/pressure": { unit: "bar" } },
  });
  await shows(page.getByRole("group", { name: "Sensors" }), "pressure");
  await goesOnUnbroken(page, earlier, 60);
});

test("after an outage too long to replay, no window stays partial", async (t) => {
  const page = await open(t, browser, cluster.url);
  await page.clock.install();
  await page.reload();
  await shows(coverageOf(page), /^Run 1 · [1-9]/);
  // By then the frames that corrected them would be too old for a new page to fetch.
  await page.route("**/frames?last=*", (route) => route.fulfill({ json: { frames: [] } }));
  const windows = page.getByLabel("Windows' state");
  const gateways = await cluster.processes("gateway");
  const worker = await cluster.process("worker", "worker-000");
  await whilePaused([worker], async () => {
    await shows(windows, /\d\d windows partial/);
    await whilePaused(gateways, async () => {
      await shows(badge(page), "Disconnected");
      process.kill(worker.pid, "SIGCONT");
      await skipTime(page, 70_000);
      // Every link that was dialled before then has been given up.
      await sleep(6000);
    });
  });
  await shows(badge(page), "Live");
  await shows(windows, "All complete");
});

for (const long of [false, true]) {
  const outage = long ? "an outage too long to replay" : "a restart of both gateways";
  test(`regions have every window after ${outage}`, async (t) => {
    const page = await open(t, browser, `${cluster.url}#minutes=5&${REGION}`);
    if (long) {
      await page.clock.install();
      await page.reload();
    }
    await shows(panel(page, "Regions against time"), "A: 81 pixels");
    const earlier = await countsAtLeast(page, 30);
    // A gateway that has just started holds few frames.
    await page.route("**/frames?last=*", (route) => route.fulfill({ json: { frames: [] } }));
    const gateways = await cluster.processes("gateway");
    for (const { pid } of gateways) process.kill(pid, "SIGSTOP");
    try {
      await shows(badge(page), "Disconnected");
      if (long) await skipTime(page, 70_000);
      // More than the 20 windows that a gateway begins a region with.
      await sleep(6000);
    } finally {
      for (const { pid } of gateways) process.kill(pid, "SIGKILL");
    }
    await shows(badge(page), "Live");
    await goesOnUnbroken(page, earlier, 80);
  });
}

test("paused mergers are named", async (t) => {
  const page = await open(t, browser, cluster.url);
  await whilePaused(await cluster.processes("merger"), async () => {
    await shows(page.getByRole("alert"), "No answer comes from merger-0 and merger-1.");
  });
  await page.getByRole("alert").waitFor({ state: "detached" });
});

test("a command that waits for the cluster is sent however long that takes", async (t) => {
  const page = await open(t, browser, `${cluster.signedIn}&tab=setup`);
  await page.clock.install();
  await page.reload();
  await press(page, "Change the vetoes");
  await page.getByLabel("Veto bits").fill("0x5");
  await whilePaused(await twoLogNodes(), async () => {
    await press(page, "Apply");
    await shows(page.getByRole("dialog"), "is sent as soon as");
    for (let minute = 0; minute < 10; minute++) {
      await page.clock.fastForward(60_000);
      await sleep(100);
    }
  });
  await shows(panel(page, "Vetoes"), "overlap 0x5.");
});

test("one bank's spectrum is never shown under another's name", async (t) => {
  const page = await open(t, browser, `${cluster.url}#bank=bank1`);
  const spectrum = panel(page, "Spectrum");
  await spectrum.locator("canvas").waitFor();
  await whilePaused(await cluster.processes("gateway"), async () => {
    await page.evaluate(() => (location.hash = "bank=bank2"));
    await shows(spectrum, "bank2");
    await spectrum.locator("canvas").waitFor({ state: "detached" });
  });
  await spectrum.locator("canvas").waitFor();
});

test("the address keeps up with hundreds of changes of the view", async (t) => {
  const page = await open(t, browser, cluster.url);
  const scale = panel(page, "Spectrum").getByRole("group", { name: "Scale" });
  await scale.evaluate((group) => {
    for (let step = 0; step < 400; step++) group.querySelectorAll("button")[step % 2]?.click();
  });
  await press(panel(page, "Spectrum"), "Linear");
  await press(panel(page, "Detector"), "Linear");
  await eventually(() => assert.match(page.url(), /counts=linear.*colours=linear/));
});
