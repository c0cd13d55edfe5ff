// A real cluster in a directory of its own, and the commands that drive it.

import assert from "node:assert/strict";
import { execFile, spawn, type ChildProcessByStdio } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rename, rm, writeFile } from "node:fs/promises";
import { hostname, tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));
const PROGRAM = process.env.HALVARD ?? join(ROOT, "build/halvard");
/** Only a hang takes this long, even on two busy cores. */
export const PATIENCE_MS = 15_000;
/** A start needs dozens of syncs, one after the other. */
const START_PATIENCE_MS = 90_000;

/**
 * Tries until `check` stops throwing. Give its `assert` a message, or Node searches the source for
 * one, which can take all the patience.
 */
export async function eventually<Value>(
  check: () => Promise<Value> | Value,
  patienceMs = PATIENCE_MS,
): Promise<Value> {
  const deadline = Date.now() + patienceMs;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(50);
    }
  }
}

/** Asks again after a 503, which a gateway gives whenever the log takes a second. */
function answerTo(url: string, options: RequestInit): Promise<Response> {
  return eventually(async () => {
    const response = await fetch(url, options);
    if (response.status === 503) throw new Error(await response.text());
    return response;
  });
}

export function example(name: string): Promise<string> {
  return readFile(join(ROOT, "examples", `${name}.toml`), "utf8");
}

export interface Process {
  role: string;
  name: string;
  instrument: string | null;
  pid: number;
}

export class Child {
  readonly lines: string[] = [];
  errors = "";
  readonly ended: Promise<number | null>;

  constructor(readonly process: ChildProcessByStdio<Writable, Readable, Readable>) {
    createInterface(process.stdout).on("line", (line) => this.lines.push(line));
    process.stderr.on("data", (text: Buffer) => (this.errors += text.toString()));
    this.ended = once(process, "exit").then(([code]) => code as number | null);
  }

  async speaks(patienceMs = PATIENCE_MS): Promise<void> {
    await eventually(() => assert(this.lines.length > 0, this.errors), patienceMs);
  }

  async stop(): Promise<void> {
    this.process.kill("SIGINT");
    await this.ended;
  }
}

export class Cluster {
  /** The page's address without a token, and with the operator's. */
  url = "";
  signedIn = "";
  private readonly children: Child[] = [];
  private up: Child | undefined;
  private commands = 0;

  private constructor(private readonly directory: string) {}

  static async start(facility: string): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "halvard-")));
    await writeFile(join(cluster.directory, "facility.toml"), facility);
    return cluster.setUp(() => cluster.resume());
  }

  /** Under this machine's name, which is not loopback's, so that it acts as on several hosts. */
  static async startExposed(): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "halvard-")));
    await cluster.run("init", "facility.toml", "--hosts", hostname());
    const ports = `first_port = ${10_000 + (process.pid % 20) * 1000}`;
    const facility = (await cluster.read("facility.toml")).replace(/first_port = \d+/, ports);
    await writeFile(join(cluster.directory, "facility.toml"), facility);
    return cluster.setUp(() => cluster.resume());
  }

  /** Closes it if the steps fail, since its processes would keep the test runner from ending. */
  async setUp(steps: () => Promise<void>): Promise<this> {
    try {
      await steps();
    } catch (error) {
      await this.close();
      throw error;
    }
    return this;
  }

  read(file: string): Promise<string> {
    return readFile(join(this.directory, file), "utf8");
  }

  write(file: string, text: string): Promise<void> {
    return writeFile(join(this.directory, file), text);
  }

  async resume(): Promise<void> {
    this.up = this.spawn("up", "facility.toml", "--data", "data");
    await this.up.speaks(START_PATIENCE_MS);
    this.signedIn = (await this.run("viewer")).trim();
    this.url = new URL("/", this.signedIn).href;
  }

  async halt(): Promise<void> {
    await this.up?.stop();
  }

  /** Copies the stopped cluster's data, and returns the function that goes back to that copy. */
  async backUp(): Promise<() => Promise<void>> {
    const [data, copy] = [join(this.directory, "data"), join(this.directory, "copy")];
    await this.halt();
    await promisify(execFile)("cp", ["-a", data, copy]);
    await this.resume();
    return async () => {
      await this.halt();
      await rm(data, { recursive: true });
      await rename(copy, data);
      await this.resume();
    };
  }

  async close(): Promise<void> {
    for (const child of this.children.filter((one) => one !== this.up))
      child.process.kill("SIGKILL");
    await this.halt();
    await rm(this.directory, { recursive: true });
  }

  private get options() {
    const env = { ...process.env, HALVARD_CLUSTER: join(this.directory, "data/client.toml") };
    return { env, cwd: this.directory };
  }

  async run(...words: string[]): Promise<string> {
    return (await promisify(execFile)(PROGRAM, words, this.options)).stdout;
  }

  /** Starts a command that is told to stop if the test runner dies. */
  spawn(...words: string[]): Child {
    return this.startChild([PROGRAM, ...words]);
  }

  /** The same for a script in `examples/experiments`. */
  experiment(name: string): Child {
    const script = join(ROOT, "examples/experiments", `${name}.py`);
    const settings = [`HALVARD=${PROGRAM}`, `PYTHONPATH=${join(ROOT, "python/src")}`];
    return this.startChild(["env", ...settings, "/usr/bin/python3", "-B", script]);
  }

  private startChild(command: string[]): Child {
    const child = new Child(spawn("setpriv", ["--pdeathsig", "TERM", ...command], this.options));
    this.children.push(child);
    return child;
  }

  async processes(role: string): Promise<Process[]> {
    const status = this.spawn("status", "--json");
    await once(status.process, "close");
    const { processes } = JSON.parse(status.lines.join("")) as { processes: Process[] };
    return processes.filter((one) => one.role === role);
  }

  async process(role: string, name: string): Promise<Process> {
    return eventually(async () => {
      const found = (await this.processes(role)).find((one) => one.name === name);
      assert(found?.pid, `${name} is not running`);
      return found;
    });
  }

  /** The operator's. */
  get token(): string {
    return new URL(this.signedIn).hash.slice("#token=".length);
  }

  /** Gives a command as the operator. */
  async command(instrument: string, command: object): Promise<void> {
    const ticket = await this.api<object>(`instruments/${instrument}/ticket`, this.token);
    const response = await answerTo(`${this.url}api/instruments/${instrument}/commands`, {
      method: "POST",
      headers: { Authorization: `Bearer ${this.token}` },
      body: JSON.stringify({ ...command, ...ticket, id: ++this.commands }),
    });
    assert(response.ok, await response.text());
  }

  /** A path under /api, by default as a viewer with no token. */
  async publish(instrument: string, run: number, result: object): Promise<void> {
    const response = await fetch(`${this.url}api/instruments/${instrument}/publications/${run}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${this.token}`, "Content-Type": "application/json" },
      body: JSON.stringify(result),
    });
    assert(response.ok, await response.text());
  }

  async api<Answer>(path: string, token?: string): Promise<Answer> {
    const headers = token === undefined ? undefined : { Authorization: `Bearer ${token}` };
    const response = await answerTo(`${this.url}api/${path}`, { headers });
    assert(response.ok, `${path}: ${response.status}`);
    return (await response.json()) as Answer;
  }
}

export async function whilePaused(processes: Process[], action: () => Promise<void>) {
  for (const { pid } of processes) process.kill(pid, "SIGSTOP");
  try {
    await action();
  } finally {
    for (const { pid } of processes) process.kill(pid, "SIGCONT");
  }
}
