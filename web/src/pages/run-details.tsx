// The parts of the list of runs that show and search their fields, sensors and files.

import { useState } from "preact/hooks";
import type { Run } from "../api/types";
import { saveRunFile } from "../model/downloads";
import { measured } from "../model/format";
import { addressOf, route } from "../model/route";
import type { Search } from "../model/run-search";
import type { Session } from "../model/session";
import { Menu, type Option } from "../parts/controls";

const USUAL_FIELDS = ["sample", "proposal", "users", "scan"];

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
              <a href={addressOf({ ...route.value, scan: text, motor: undefined })}>
                <bdi>{text}</bdi>
              </a>
            ) : (
              <bdi>{text}</bdi>
            )}
          </span>
        );
      })}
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
  onSearch: (search: Search) => void;
}

export function RunSearch({ session, runs, onSearch }: SearchProps) {
  const [key, setKey] = useState("title");
  const [text, setText] = useState("");
  const names = [...USUAL_FIELDS, ...runs.flatMap((run) => Object.keys(run.fields))];
  const keys = new Set([
    ...["title", ...names.map((name) => `field.${name}`)],
    ...[...session.description.sensors.map(({ name }) => `sensor.${name}`), key],
  ]);
  const options = [...keys].map((one): Option<string> => [
    one,
    one.replace(/^field\./, "").replace(/^sensor\./, "mean "),
  ]);
  return (
    <form
      class="run-search"
      onSubmit={(event) => {
        event.preventDefault();
        onSearch(text ? { [key]: text } : {});
      }}
    >
      <Menu label="Search by" options={options} value={key} onChange={setKey} />
      <input
        aria-label="Search for"
        placeholder={key.startsWith("sensor.") ? "4.1:4.3" : ""}
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <button>Search</button>
    </form>
  );
}
