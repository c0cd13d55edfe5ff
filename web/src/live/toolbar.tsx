import { useState } from "preact/hooks";
import { adjust, route, type Route } from "../model/route";
import type { Session } from "../model/session";
import { CurveDialog } from "../pages/curve-dialog";
import { Switch, type Option } from "../parts/controls";

const MAX_SECONDS = 60;
/** Of the last sliding sum that was shown. */
let seconds = 10;

function sumOptions(sum: string): Option<string>[] {
  const options: Option<string>[] = [
    ["window", "Current window"],
    [`last:${seconds}`, `Last ${seconds} s`],
    ["run", "Run totals"],
  ];
  const [kind, detail = ""] = sum.split(":");
  if (kind === "since") options.push([sum, "Since my clear"]);
  if (kind === "run" && detail) options.push([sum, `Run ${detail}`]);
  if (kind === "pulses") options.push([sum, `Pulses ${detail}`]);
  if (kind === "scan") options.push([sum, `Scan ${sum.slice("scan:".length)}`]);
  return options;
}

function CurveButton({ session }: { session: Session }) {
  const [reducing, setReducing] = useState(false);
  return (
    <>
      <button onClick={() => setReducing(true)}>Reduced curve</button>
      {reducing && <CurveDialog session={session} onClose={() => setReducing(false)} />}
    </>
  );
}

/** Raw counts have no difference, so choosing them turns that off. */
function normalise(per: Route["per"]): void {
  adjust(per === undefined ? { per, subtract: undefined } : { per });
}

/** Chooses what every plot of this page adds up, and what it is divided by. */
export function Toolbar({ session }: { session: Session }) {
  const sum = session.sum.value;
  const sliding = sum.startsWith("last:");
  if (sliding) seconds = Number(sum.slice("last:".length));
  const monitors = session.makeup.monitors.map((name): Option<string> => [
    `monitor:${name}`,
    `Per ${name}`,
  ]);
  const sources = Object.values(session.shownRun.record.value?.sources ?? {});
  const hasLate = sources.some(({ late }) => late > 0);
  const clear = () => {
    const next = session.nextWindow();
    if (next) adjust({ sum: `since:${next.first_pulse}`, era: next.era });
  };
  const setSeconds = (input: HTMLInputElement) => {
    if (input.reportValidity()) adjust({ sum: `last:${input.valueAsNumber}` });
  };
  return (
    <div class="toolbar">
      <span class="muted">Show</span>
      <Switch
        label="Sum"
        options={sumOptions(sum)}
        value={sum}
        onChange={(chosen) =>
          adjust({ sum: chosen, era: chosen === sum ? route.value.era : undefined })
        }
      />
      {sliding && (
        <input
          key={seconds}
          type="number"
          aria-label="Seconds"
          required
          min={1}
          max={MAX_SECONDS}
          defaultValue={seconds}
          onChange={(event) => setSeconds(event.currentTarget)}
        />
      )}
      <button
        title="Count from now, on this page only. No data is touched."
        disabled={!session.nextWindow()}
        onClick={clear}
      >
        Clear my view
      </button>
      {(sum.startsWith("scan") || (sum.startsWith("run") && (hasLate || route.value.part))) && (
        <Switch<Route["part"]>
          label="Events"
          options={[
            [undefined, "On time"],
            ["all", "With late"],
            ["late", "Only late"],
          ]}
          value={route.value.part}
          onChange={(part) => adjust({ part })}
        />
      )}
      <span class="muted apart">Normalise</span>
      <Switch
        label="Normalise"
        options={[[undefined, "Raw"], ["charge", "Per µAh"], ...monitors]}
        value={route.value.per}
        onChange={normalise}
      />
      <CurveButton session={session} />
    </div>
  );
}
