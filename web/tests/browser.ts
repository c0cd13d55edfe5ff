// Chromium, and ways to read the page as a person would.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { chromium, type Browser, type Locator, type Page } from "playwright-core";
import { eventually, PATIENCE_MS } from "./cluster";

export const VIEWPORT = { width: 1440, height: 900 };

export function launch(): Promise<Browser> {
  const executablePath =
    process.env.CHROMIUM ??
    (process.env.PATH ?? "")
      .split(delimiter)
      .map((folder) => join(folder, "chromium"))
      .find(existsSync);
  assert(executablePath, "chromium is not on PATH; set CHROMIUM to the browser's program");
  return chromium.launch({ executablePath });
}

/** A new viewer. Its test fails if the page throws, opens an alert or asks another host. */
export async function open(t: TestContext, browser: Browser, address: string): Promise<Page> {
  const page = await browser.newPage({ viewport: VIEWPORT });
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
    assert(box);
    await plot.page().mouse.move(box.x + box.width * part, box.y + box.height / 2, { steps: 2 });
    const found = (await plot.locator(".read-out").allTextContents()).join();
    if (typeof text === "string") assert.equal(found, text);
    else assert.match(found, text);
    return found;
  });
}

export async function download(within: Locator, button: "CSV" | "PNG") {
  const [file] = await Promise.all([within.page().waitForEvent("download"), press(within, button)]);
  return { name: file.suggestedFilename(), content: await readFile(await file.path()) };
}

/** The one bank on the screen, found from the canvas's own pixels and not from the page's code. */
export class BankOnScreen {
  private constructor(
    private readonly canvas: Locator,
    private readonly origin: { x: number; y: number },
    private readonly box: { left: number; top: number; width: number; height: number },
    private readonly size: [columns: number, rows: number],
  ) {}

  static async find(page: Page, size: [number, number]): Promise<BankOnScreen> {
    const canvas = panel(page, "Detector").locator("canvas[data-seq]");
    const box = await canvas.evaluate((element: HTMLCanvasElement) => {
      const { width, height } = element;
      const data = element.getContext("2d")?.getImageData(0, 0, width, height).data ?? [];
      const [x, y] = [Math.round(width * 0.45), Math.round(height / 2)];
      // From the middle of the bank outward, as far as the canvas is painted.
      const [left = 0, right = 0, up = 0, down = 0] = [-1, 1, -width, width].map((step) => {
        let steps = 0;
        while (data[(y * width + x + (steps + 1) * step) * 4 + 3] === 255) steps++;
        return steps;
      });
      return {
        left: x - left + 1,
        top: y - up + 1,
        width: left + right - 1,
        height: up + down - 1,
      };
    });
    const origin = await canvas.boundingBox();
    assert(origin && box.width > 50 && box.height > 50);
    return new BankOnScreen(canvas, origin, box, size);
  }

  /** The place on the canvas that is this many pixels of the bank from its left and its top. */
  private place(fromLeft: number, fromTop: number): [number, number] {
    const { left, top, width, height } = this.box;
    return [left + (width * fromLeft) / this.size[0], top + (height * fromTop) / this.size[1]];
  }

  async point(fromLeft: number, fromTop: number): Promise<void> {
    const [x, y] = this.place(fromLeft, fromTop);
    await this.canvas.page().mouse.move(this.origin.x + x, this.origin.y + y);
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

  colour(fromLeft: number, fromTop: number): Promise<string> {
    return this.canvas.evaluate(
      (element: HTMLCanvasElement, [x, y]) => {
        const data = element.getContext("2d")?.getImageData(x, y, 1, 1).data ?? [];
        return `#${[...data].map((byte) => byte.toString(16).padStart(2, "0")).join("")}`.slice(
          0,
          7,
        );
      },
      this.place(fromLeft, fromTop),
    );
  }
}
