// The parts of the list of runs that show and search their fields, sensors and files.

import { useState } from "preact/hooks";
import type { Run } from "../api/types";
import { saveRunFile } from "../model/downloads";
import { measured } from "../model/format";
import { describeResult } from "../model/results";
import { addressOf, route } from "../model/route";
import { scansOf, type Search } from "../model/run-search";
import type { Session } from "../model/session";
import { Menu, type Option } from "../parts/controls";

const USUAL_FIELDS = ["sample", "proposal", "users", "scan"];
/** Stands for one that none of the listed runs has, whose name is typed. */
const ANOTHER_FIELD = "field.";
const KEY_LABELS: Record<string, string> = { run: "run number", [ANOTHER_FIELD]: "another field" };

/** The plot is at the top of the page. */
function ScanLink({ scan }: { scan: string }) {
  return (
    <a href={addressOf({ ...route.value, scan, motor: undefined })} onClick={() => scrollTo(0, 0)}>
      <bdi>{scan}</bdi>
    </a>
  );
}

export function RunDetails({ run }: { run: Run }) {
  const sensors = Object.entries(run.sensors);
  return (
    <>
      {Object.entries(run.fields).map(([name, value]) => {
        const text = [value].flat().join(", ");
        return (
          <span class="muted run-field">
            {name}{" "}
            {name === "scan" ? (
              scansOf(run).map((scan, index) => [index > 0 && ", ", <ScanLink scan={scan} />])
            ) : (
              <bdi>{text}</bdi>
            )}
          </span>
        );
      })}
      {Object.entries(run.results ?? {}).map(([name, result]) => (
        <span class={`${result.out_of_date ? "warn" : "muted"} run-field`}>
          {name} <bdi>{describeResult(result)}</bdi>
          {result.out_of_date && " (out of date)"}
        </span>
      ))}
      {sensors.length > 0 && <SensorMeans sensors={sensors} />}
      {run.file?.error && <p class="bad">Its file is not written yet: {run.file.error}</p>}
      {run.file?.without_events && (
        <p class="warn">Its file has no events: {run.file.without_events}</p>
      )}
    </>
  );
}

function SensorMeans({ sensors }: { sensors: [string, Run["sensors"][string]][] }) {
  const [open, setOpen] = useState(false);
  return (
    <details class="muted" onToggle={(event) => setOpen(event.currentTarget.open)}>
      <summary>Sensors</summary>
      {open &&
        sensors.map(([name, { mean, min, max, unit }]) => (
          <p>
            {name} {mean === null ? "–" : measured(mean, 6)} {unit}
            {min < max && `, from ${measured(min, 6)} to ${measured(max, 6)}`}
          </p>
        ))}
    </details>
  );
}

export function RunFiles({ instrument, run: { id, file } }: { instrument: string; run: Run }) {
  if (!file?.path) return null;
  return (
    <span class="downloads">
      {[file, ...(file.supplements ?? [])].map(({ path }, supplement) => (
        <button title={path} onClick={() => saveRunFile(instrument, id, supplement)}>
          {supplement === 0 ? "NeXus" : `Late ${supplement}`}
        </button>
      ))}
    </span>
  );
}

interface SearchProps {
  session: Session;
  runs: Run[];
  /** The one that it begins with. */
  search: Search;
  onSearch: (search: Search) => void;
}

export function RunSearch({ session, runs, search, onSearch }: SearchProps) {
  const [firstKey, firstText] = Object.entries(search)[0] ?? ["title", ""];
  const [key, setKey] = useState(firstKey);
  const [text, setText] = useState(firstText);
  const [field, setField] = useState("");
  const names = [...USUAL_FIELDS, ...runs.flatMap((run) => Object.keys(run.fields))];
  const keys = new Set([
    ...["title", "run", ...names.map((name) => `field.${name}`)],
    ...[...session.description.sensors.map(({ name }) => `sensor.${name}`), ANOTHER_FIELD, key],
  ]);
  const options = [...keys].map((one): Option<string> => [
    one,
    KEY_LABELS[one] ?? one.replace(/^field\./, "").replace(/^sensor\./, "mean "),
  ]);
  return (
    <form
      class="run-search"
      onSubmit={(event) => {
        event.preventDefault();
        const by = key === ANOTHER_FIELD ? key + field.trim() : key;
        onSearch(text.trim() ? { [by]: text.trim() } : {});
      }}
    >
      <Menu label="Search by" options={options} value={key} onChange={setKey} />
      {key === ANOTHER_FIELD && (
        <input
          aria-label="Field's name"
          placeholder="Its name"
          required
          value={field}
          onInput={(event) => setField(event.currentTarget.value)}
        />
      )}
      <input
        aria-label="Search for"
        pattern={key === "run" ? " *\\d{0,15} *" : ".*"}
        placeholder={key.startsWith("sensor.") ? "4.1:4.3" : ""}
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <button>Search</button>
    </form>
  );
}
