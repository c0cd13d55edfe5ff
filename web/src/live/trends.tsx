import { saveTable } from "../model/downloads";
import { extentOf, fileWords } from "../model/extent";
import { duration, measured, withUnit } from "../model/format";
import { doubtsIn, type Slot } from "../model/history";
import { adjust, route } from "../model/route";
import { eventRate, Grouping, sensorMean } from "../model/series";
import type { Session } from "../model/session";
import { Switch, type Option } from "../parts/controls";
import { Panel } from "../parts/panel";
import { Chart, useZoom } from "../plot/chart";
import { seriesColour, THEME } from "../plot/theme";

const MAX_SENSOR_PLOTS = 3;
const SPANS: Option<1 | 5 | 30>[] = [
  [1, "1 min"],
  [5, "5 min"],
  [30, "30 min"],
];

export const spanSeconds = () => (route.value.minutes ?? 1) * 60;

function saveWindows(session: Session): void {
  const { slots, description } = session;
  const { name, monitors, sensors } = description;
  const heading = ["time_s", "first_pulse", "last_pulse", "state", "events", "charge_uah"];
  const anyDoubts = slots.some(doubtsIn);
  const rows = slots.map((slot) => [
    ...[slot.time, slot.first, slot.last, slot.standing, slot.events, slot.charge_uah],
    ...monitors.map((monitor) =>
      slot.absent.includes(monitor) ? null : (slot.monitors[monitor] ?? null),
    ),
    ...[...slot.sensors, slot.run, slot.absent.join(" ")],
    ...(anyDoubts ? [doubtsIn(slot)] : []),
  ]);
  const names = [...monitors, ...sensors.map((sensor) => withUnit(sensor.name, sensor.unit))];
  saveTable(
    [name, "windows", fileWords(extentOf(slots))],
    [[...heading, ...names, "run", "not_live", ...(anyDoubts ? ["doubts"] : [])], ...rows],
  );
}

function SensorChips({ session, shown }: { session: Session; shown: string[] }) {
  const recent = session.recent(10);
  const toggle = (name: string) => {
    const others = shown.filter((other) => other !== name);
    adjust({ sensors: shown.includes(name) ? others : [...others, name].slice(-MAX_SENSOR_PLOTS) });
  };
  return (
    <div class="chips" role="group" aria-label="Sensors">
      {session.description.sensors.map(({ name, unit }, index) => {
        // A partial window may only lack the value, but a complete one says that there is none.
        const telling = (slot: Slot) => slot.sensors[index] !== null || slot.standing !== "partial";
        const slot = recent.findLast(telling);
        const value = slot?.sensors[index];
        const { doubt, age, text } = slot?.remarks?.get(name) ?? {};
        return (
          <button
            aria-pressed={shown.includes(name)}
            title={doubt ? `${name}, ${doubt}` : name}
            onClick={() => toggle(name)}
          >
            <span style={{ color: seriesColour(index) }}>{name}</span>
            <b>
              {text ?? (typeof value === "number" ? measured(value, 5) : "–")} <small>{unit}</small>
            </b>
            {doubt && <small class="warn">{doubt}</small>}
            {age && <small>{age === "unknown" ? "age not known" : `${duration(age)} old`}</small>}
          </button>
        );
      })}
    </div>
  );
}

/** The count rate and the chosen sensors, one above the other on one time axis. */
export function Trends({ session }: { session: Session }) {
  const { name, sensors } = session.description;
  const shown = route.value.sensors ?? sensors.slice(0, 1).map((sensor) => sensor.name);
  const grouping = Grouping.byTime(session.span(spanSeconds()), spanSeconds());
  const { range, onZoom, button } = useZoom(grouping.range);
  const strips = [
    { label: "Count rate (events/s)", colour: THEME.accent, measure: eventRate },
    ...sensors
      .map((sensor, index) => ({
        sensor: sensor.name,
        label: withUnit(sensor.name, sensor.unit),
        colour: seriesColour(index),
        measure: sensorMean(index),
      }))
      .filter((strip) => shown.includes(strip.sensor)),
  ];
  const span = (
    <Switch
      label="Span"
      options={SPANS}
      value={route.value.minutes ?? 1}
      onChange={(minutes) => adjust({ minutes })}
    />
  );
  const saveCsv = () => saveWindows(session);
  const downloads = { name: [name, "trends"], extent: () => extentOf(grouping.slots), saveCsv };
  return (
    <Panel title="Rate and sensors" class="trends" controls={[span, button]} downloads={downloads}>
      <div class="strips">
        {strips.map(({ label, colour, measure }, index) => (
          <div class="strip" key={label}>
            <div class="legend">
              <span style={{ color: colour }}>{label}</span>
            </div>
            <Chart
              traces={[{ label, colour, curve: grouping.curve(measure) }]}
              style="line"
              x={{ range, time: true, hidden: index < strips.length - 1 }}
              y={{ fromZero: index === 0 }}
              onZoom={onZoom}
            />
          </div>
        ))}
      </div>
      {sensors.length > 0 && <SensorChips session={session} shown={shown} />}
    </Panel>
  );
}
