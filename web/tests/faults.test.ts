// What the page says, and what it never shows, while processes fail.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { coverageOf, download, launch, linkOf, open, panel, press, shows } from "./browser";
import { Cluster, eventually, example, whilePaused } from "./cluster";

let cluster: Cluster;
let browser: Browser;
before(async () => {
  // A stand-in would hide a paused worker.
  const text = (await example("small")).replace('name = "small"', "$&\nstand_in = false");
  cluster = await Cluster.start(text);
  browser = await launch();
  cluster.spawn("generate", "small", "--rate", "100k", "--run");
});
after(async () => {
  await cluster.close();
  await browser.close();
});

const connection = (page: Page) => page.locator(".top-bar").getByRole("status");

async function openLive(...given: Parameters<typeof open>): Promise<Page> {
  const page = await open(...given);
  await shows(coverageOf(page), /^Run 1 · [1-9]/);
  return page;
}

/** Waits until the run's picture has risen six times. */
async function keepsCounting(page: Page): Promise<void> {
  const read = async () => (await shows(coverageOf(page), /([\d,]+) counts/))[0] ?? 0;
  for (let rise = 0; rise < 6; rise++) {
    const last = await read();
    await eventually(async () => {
      const status = (await connection(page).getAttribute("title")) ?? "";
      assert(
        (await read()) > last + 10_000,
        `${status}: ${await page.locator("body").innerText()}`,
      );
    });
  }
}

/** Records every value that these elements ever show, and returns the check that none fell. */
async function recordCounts(page: Page): Promise<() => Promise<void>> {
  const record = await page.evaluateHandle(() => {
    const seen: string[][] = [[], [], []];
    new MutationObserver(() => {
      const shown = document.querySelectorAll("[aria-label='Run events'], [aria-label=Coverage]");
      shown.forEach((element, index) => seen[index]?.push(element.textContent));
    }).observe(document.body, { subtree: true, childList: true, characterData: true });
    return seen;
  });
  return async () => {
    for (const texts of await record.jsonValue()) {
      const counts = texts.map((text) =>
        Number(/([\d,]+)( counts|$)/.exec(text)?.[1]?.replaceAll(",", "")),
      );
      assert(new Set(counts).size > 5);
      counts.forEach((count, index) => assert(count >= (counts[index - 1] ?? 0), texts[index]));
    }
  };
}

/** The gateway that the pictures come from, once a second one is ready. */
async function activeGateway(page: Page) {
  const { gateways } = await cluster.api<{ gateways: string[] }>("cluster");
  const title = await eventually(async () => {
    const text = (await connection(page).getAttribute("title")) ?? "";
    assert.match(text, /second gateway ready/);
    return text;
  });
  return cluster.process(
    "gateway",
    `gateway-${gateways.findIndex((url) => title.includes(`${url},`))}`,
  );
}

/** How many pixels of the timeline have a colour. */
function marks(page: Page, colour: number): Promise<number> {
  return panel(page, "Windows")
    .locator("canvas")
    .evaluate((canvas: HTMLCanvasElement, word) => {
      const image = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height);
      return new Uint32Array(image?.data.buffer ?? []).filter((found) => found === word).length;
    }, colour);
}
const AMBER = 0xff24b2ff;
const VIOLET = 0xffff8c9d;

test("a paused worker shows as partial, by name and bank, and then as corrected", async (t) => {
  const page = await openLive(t, browser, cluster.url);
  const health = await open(t, browser, `${cluster.url}#tab=health`);
  await shows(panel(health, "Tree"), "4 workers on 2 nodes");
  const neverFell = await recordCounts(page);
  const windows = page.getByLabel("Windows' state");

  await whilePaused([await cluster.process("worker", "worker-000")], async () => {
    await shows(windows, /\d\d windows partial: missing worker-000, affecting bank1$/);
    await shows(coverageOf(page), /partial$/);
    await shows(page.getByRole("alert"), /^Counts from worker-000 are missing/);
    assert((await marks(page, AMBER)) > 0);
    await shows(panel(health, "Problems"), "worker-000");
    await health.getByTitle(/^worker-000: late/).click();
    await shows(panel(health, "Details"), "worker-000");
  });
  await shows(
    windows,
    /All complete. \d+ windows corrected, after waiting for .*worker-000.* bank1/,
  );
  await eventually(async () => assert.equal(await marks(page, AMBER), 0));
  assert((await marks(page, VIOLET)) > 0);
  await shows(coverageOf(page), /\d$/);
  await neverFell();
});

test("the health view has every source and process", async (t) => {
  const page = await open(t, browser, `${cluster.url}#tab=health`);
  await shows(panel(page, "Sources"), /timing connected\s*bank1 connected\s*bank2 connected/);
  await shows(panel(page, "Tree"), /root-\d leader/);
  await shows(panel(page, "Log nodes"), /log-0 running\s*log-1 running\s*log-2 running/);
  await whilePaused([await cluster.process("log", "log-1")], async () => {
    await shows(panel(page, "Log nodes"), /log-1 (unreachable|paused)/);
  });
  await shows(panel(page, "Log nodes"), "log-1 running");
});

test("no count goes backward when the gateway is killed or paused", async (t) => {
  const page = await openLive(t, browser, cluster.url);
  const neverFell = await recordCounts(page);
  const { gateways } = await cluster.api<{ gateways: string[] }>("cluster");
  for (let kill = 0; kill < 2; kill++) {
    const victim = await activeGateway(page);
    // The views may move back once it has restarted.
    const titles = await connection(page).evaluateHandle((element: HTMLElement) => {
      const seen: string[] = [];
      new MutationObserver(() => seen.push(element.title)).observe(element, { attributes: true });
      return seen;
    });
    process.kill(victim.pid, "SIGKILL");
    await keepsCounting(page);
    const other = gateways[victim.name === "gateway-0" ? 1 : 0] ?? assert.fail();
    const seen = (await titles.jsonValue()).join("\n");
    assert(seen.includes(other), seen);
  }
  await whilePaused([await activeGateway(page)], () => keepsCounting(page));
  await keepsCounting(page);
  await neverFell();

  const { content } = await download(panel(page, "Rate and sensors"), "CSV");
  const rows = content
    .toString()
    .trim()
    .split("\n")
    .slice(1)
    .map((row) => row.split(",").map(Number));
  rows
    .slice(1)
    .forEach(([, first], index) =>
      assert.equal(first, (rows[index]?.[2] ?? 0) + 1, "no window is missed"),
    );
});

test("a personal clear outlives its gateway", async (t) => {
  const page = await openLive(t, browser, cluster.url);
  await press(page, "Clear my view");
  const since = /since:(\d+)/.exec(await linkOf(page))?.[1] ?? assert.fail();
  await shows(coverageOf(page), `pulses ${since}–`);
  const neverFell = await recordCounts(page);
  process.kill((await activeGateway(page)).pid, "SIGKILL");
  await keepsCounting(page);
  await shows(coverageOf(page), `pulses ${since}–`);
  await neverFell();
});

test("the page says when no gateway answers, and comes back by itself", async (t) => {
  const page = await openLive(t, browser, cluster.url);
  const health = await open(t, browser, `${cluster.url}#tab=health`);
  const overview = await open(t, browser, `${cluster.url}#tab=overview`);
  await shows(panel(health, "Log nodes"), "log-0 running");
  await shows(overview.getByRole("link", { name: "small" }), "Healthy");
  const neverFell = await recordCounts(page);
  await whilePaused(await cluster.processes("gateway"), async () => {
    await shows(panel(health, "Log nodes"), "log-0 unknown");
    assert.equal(await health.locator("main .good").count(), 0);
    await shows(overview.getByRole("link", { name: "small" }), /Unknown.*Count rate–/);
    await shows(connection(page), /Stale|Disconnected/);
    await shows(page.getByRole("alert"), /No gateway answers.*data from \d\d:\d\d:\d\d/);
    await shows(connection(page), "Disconnected");
  });
  await shows(connection(page), "Live");
  await keepsCounting(page);
  await neverFell();
});

test("the page says when frames stop coming", async (t) => {
  const page = await openLive(t, browser, cluster.url);
  await whilePaused(await cluster.processes("root"), async () => {
    await shows(connection(page), "Stalled");
    await shows(page.getByRole("alert"), /^No root answers \(root-0 and root-1\)/);
  });
  await shows(connection(page), "Live");
});

test("without two log nodes the banner names them, and a command says that it has not gone", async (t) => {
  const page = await openLive(t, browser, `${cluster.signedIn}&sum=run`);
  await page.getByRole("link", { name: "Setup" }).click();
  await press(page, "Change the vetoes");
  await page.getByRole("textbox").fill("0x7");
  await whilePaused((await cluster.processes("log")).slice(0, 2), async () => {
    await press(page, "Apply");
    await shows(page.getByRole("dialog"), "waits for the cluster");
    assert.equal(await page.getByRole("button", { name: "Cancel" }).count(), 0);
    await press(page, "Close");
    await shows(page.getByRole("log"), "has not been sent yet");
    await shows(
      page.getByRole("alert"),
      /^The log nodes log-0 and log-1 are down[^.]*\. Sources keep new events[^.]*\. What was saved is safe, unless every copy[^.]*\.$/,
    );
  });
  await shows(page.getByRole("log"), /^The vetoes change at pulse/);
  await shows(connection(page), "Live");
});

test("a command that has been sent cannot be cancelled", async (t) => {
  const page = await openLive(t, browser, `${cluster.signedIn}&sum=run`);
  await page.route("**/commands", () => undefined);
  await page.getByRole("link", { name: "Setup" }).click();
  await press(page, "Change the vetoes");
  await press(page, "Apply");
  await shows(page.getByRole("dialog"), "has been sent and cannot be taken back");
  assert.equal(await page.getByRole("button", { name: "Cancel" }).count(), 0);
});

test("controls answer while data lags", async (t) => {
  const page = await openLive(t, browser, `${cluster.signedIn}&sum=run`);
  await whilePaused(await cluster.processes("worker"), async () => {
    await shows(page.getByLabel("Windows' state"), /\d\d windows partial/);
    await press(page, "Stop run");
    await press(page.getByRole("dialog"), "Stop");
    await shows(page.getByRole("log"), /The run stops at pulse \d+/);
    await shows(panel(page, "Run"), /Run 1.*stopping, waiting for worker-000/);
  });
  await shows(page.getByRole("heading", { level: 1 }), "No run in progress");
});
