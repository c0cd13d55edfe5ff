// Chromium, and ways to read the page as a person would.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, type Browser, type Locator, type Page } from "playwright-core";
import { eventually, PATIENCE_MS } from "./cluster";

export const VIEWPORT = { width: 1440, height: 900 };

export function launch(...args: string[]): Promise<Browser> {
  const executablePath =
    process.env.CHROMIUM ??
    (process.env.PATH ?? "")
      .split(delimiter)
      .map((folder) => join(folder, "chromium"))
      .find(existsSync);
  assert(executablePath, "chromium is not on PATH; set CHROMIUM to the browser's program");
  // Users' browsers limit how often a page may change its address.
  return chromium.launch({
    executablePath,
    args,
    ignoreDefaultArgs: ["--disable-ipc-flooding-protection"],
  });
}

/** A new viewer. Its test fails if the page throws, opens an alert or asks another host. */
export async function open(
  t: TestContext,
  browser: Browser,
  address: string,
  hasTouch = false,
): Promise<Page> {
  const page = await browser.newPage({ viewport: VIEWPORT, hasTouch });
  page.setDefaultTimeout(PATIENCE_MS);
  const faults: string[] = [];
  page.on("pageerror", (error) => faults.push(error.stack ?? error.message));
  page.on("dialog", (dialog) => faults.push(`alert: ${dialog.message()}`));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) faults.push(message.text());
  });
  page.on("request", (request) => {
    const host = new URL(new URL(request.url()).origin).hostname;
    if (host !== new URL(address).hostname) faults.push(`asked for ${request.url()}`);
  });
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(address);
  return page;
}

export const panel = (page: Page, name: string) => page.getByRole("region", { name, exact: true });

export function press(within: Page | Locator, name: string): Promise<void> {
  return within.getByRole("button", { name, exact: true }).click();
}

/** Waits until the element's text matches, and returns the pattern's groups as numbers. */
export function shows(element: Locator, pattern: RegExp | string): Promise<number[]> {
  return eventually(async () => {
    const text = (await element.textContent()) ?? "";
    if (typeof pattern === "string") {
      assert(text.includes(pattern), `"${pattern}" is not in "${text}"`);
      return [];
    }
    const found = pattern.exec(text);
    assert(found, `${String(pattern)} does not match "${text}"`);
    return found.slice(1).map((digits) => Number(digits.replaceAll(",", "")));
  });
}

export const coverageOf = (page: Page, name = "Detector") =>
  panel(page, name).getByLabel("Coverage");

/** Points at a part of a plot's width, and waits for the read-out. */
export async function plotReads(plot: Locator, part: number, text: string | RegExp) {
  return eventually(async () => {
    await plot.scrollIntoViewIfNeeded();
    const box = await plot.locator(".u-over").boundingBox();
    assert(box, "the plot is drawn");
    await plot.page().mouse.move(box.x + box.width * part, box.y + box.height / 2, { steps: 2 });
    const found = (await plot.locator(".read-out").allTextContents()).join();
    if (typeof text === "string") assert.equal(found, text);
    else assert.match(found, text);
    return found;
  });
}

export async function dragOver(plot: Locator, from: number, to: number, touch = false) {
  await plot.locator(".u-over").scrollIntoViewIfNeeded();
  const box = (await plot.locator(".u-over").boundingBox()) ?? assert.fail();
  const at = (part: number) => ({ x: box.x + box.width * part, y: box.y + box.height / 3 });
  const page = plot.page();
  if (touch) {
    const device = await page.context().newCDPSession(page);
    await device.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [at(from)] });
    await device.send("Input.dispatchTouchEvent", { type: "touchMove", touchPoints: [at(to)] });
    await device.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    return;
  }
  await page.mouse.move(at(from).x, at(from).y);
  await page.mouse.down();
  await page.mouse.move(at(to).x, at(to).y, { steps: 3 });
  await page.mouse.up();
}

/** Points at parts of a map's width and height, and gives what is read and painted there. */
export async function pointAt(map: Locator, across: number, down: number) {
  const canvas = map.locator("canvas");
  const { width, height } = (await canvas.boundingBox()) ?? assert.fail();
  const position = { x: width * across, y: height * down };
  await canvas.hover({ position });
  const bytes = await canvas.evaluate(
    (element: HTMLCanvasElement, { x, y }) => [
      ...(element.getContext("2d")?.getImageData(x, y, 1, 1).data.subarray(0, 3) ?? []),
    ],
    position,
  );
  const colour = `#${Buffer.from(bytes).toString("hex")}`;
  return [(await map.locator(".read-out").allTextContents()).join(), colour];
}

export async function download(within: Locator, button: "CSV" | "PNG" | "NeXus" | "XYE") {
  // Chromium drops a page's downloads beyond ten in a second.
  await sleep(100);
  const [file] = await Promise.all([within.page().waitForEvent("download"), press(within, button)]);
  return { name: file.suggestedFilename(), content: await readFile(await file.path()) };
}

/**
 * The one bank on the screen, found from the canvas's own pixels and not from the page's code. It
 * is found afresh for each use, since a late font or a banner moves it.
 */
export class BankOnScreen {
  private constructor(
    private readonly canvas: Locator,
    private readonly size: [columns: number, rows: number],
  ) {}

  static async find(page: Page, size: [number, number]): Promise<BankOnScreen> {
    await page.evaluate(async () => (await document.fonts.ready).status);
    return new BankOnScreen(panel(page, "Detector").locator("canvas[data-seq]"), size);
  }

  /** The place on the screen that is this many pixels of the bank from its left and its top. */
  private look(fromLeft: number, fromTop: number) {
    const parts = [fromLeft / this.size[0], fromTop / this.size[1]] as const;
    return eventually(async () => {
      const found = await this.canvas.evaluate((element: HTMLCanvasElement, [across, down]) => {
        const { width, height } = element;
        const data = element.getContext("2d")?.getImageData(0, 0, width, height).data ?? [];
        const [x0, y0] = [Math.round(width * 0.45), Math.round(height / 2)];
        // From the middle of the bank outward, as far as the canvas is painted.
        const [left = 0, right = 0, up = 0, below = 0] = [-1, 1, -width, width].map((step) => {
          let steps = 0;
          while (data[(y0 * width + x0 + (steps + 1) * step) * 4 + 3] === 255) steps++;
          return steps;
        });
        const x = x0 - left + 1 + (left + right - 1) * across;
        const y = y0 - up + 1 + (up + below - 1) * down;
        const first = (Math.floor(y) * width + Math.floor(x)) * 4;
        const bytes = [0, 1, 2].map((byte) => data[first + byte]?.toString(16).padStart(2, "0"));
        const bounds = element.getBoundingClientRect();
        return {
          x: bounds.left + x,
          y: bounds.top + y,
          colour: `#${bytes.join("")}`,
          drawn: left + right > 50 && up + below > 50 && Math.abs(bounds.height - height) < 1,
        };
      }, parts);
      assert(found.drawn, "the bank is drawn at the size of its panel");
      return found;
    });
  }

  async point(fromLeft: number, fromTop: number): Promise<void> {
    const { x, y } = await this.look(fromLeft, fromTop);
    await this.canvas.page().mouse.move(x, y);
  }

  async tap(fromLeft: number, fromTop: number): Promise<void> {
    const { x, y } = await this.look(fromLeft, fromTop);
    await this.canvas.page().touchscreen.tap(x, y);
  }

  async click(fromLeft: number, fromTop: number): Promise<void> {
    await this.point(fromLeft, fromTop);
    await this.canvas.page().mouse.down();
    await this.canvas.page().mouse.up();
  }

  async drag(from: [number, number], to: [number, number]): Promise<void> {
    await this.point(...from);
    await this.canvas.page().mouse.down();
    await this.point(...to);
    await this.canvas.page().mouse.up();
  }

  async colour(fromLeft: number, fromTop: number): Promise<string> {
    return (await this.look(fromLeft, fromTop)).colour;
  }
}

/** The page writes its address at most every 125 ms, so this lets any write that is due come. */
export function linkOf(page: Page): Promise<string> {
  return page.evaluate(
    () => new Promise<string>((resolve) => setTimeout(() => resolve(location.href), 150)),
  );
}
