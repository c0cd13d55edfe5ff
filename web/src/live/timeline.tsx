import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { clock, exact, list, plural } from "../model/format";
import { doubtsIn, namesIn, type Slot, type Standing } from "../model/history";
import { useSize } from "../model/hooks";
import { adjust } from "../model/route";
import type { Session } from "../model/session";
import { prepare, THEME } from "../plot/theme";

const PITCH = 4;

/** The heights differ too, so that the states do not depend on telling colours apart. */
const LOOKS: Record<Standing, { colour: string; height: number }> = {
  complete: { colour: THEME.good, height: 0.45 },
  partial: { colour: THEME.warn, height: 1 },
  corrected: { colour: THEME.corrected, height: 0.75 },
};
const STANDINGS = Object.keys(LOOKS) as Standing[];

function whatWasMissing(session: Session, slots: Slot[]): string {
  const missing = namesIn(slots, (slot) => slot.missing);
  const banks = session.banksOf(namesIn(slots, (slot) => slot.incompleteSources));
  const affected = banks.length > 0 ? `, affecting ${list(banks)}` : "";
  return (list(missing) || "some counts") + affected;
}

function notLive(slot: Slot | undefined): string {
  return slot?.absent.length ? ` · not live: ${list(slot.absent)}` : "";
}

function describeWindow(session: Session, slot: Slot): string {
  const when = slot.time === null ? "" : `${clock(slot.time)} · `;
  const state = {
    complete: "complete",
    partial: `partial: missing ${whatWasMissing(session, [slot])}`,
    corrected: `corrected: waited for ${whatWasMissing(session, [slot])}`,
  }[slot.standing];
  const doubts = doubtsIn(slot);
  return `${when}pulses ${slot.first}–${slot.last} · ${exact(slot.events)} events · ${state}${notLive(slot)}${doubts && ` · ${doubts}`}`;
}

function Summary({ session, shown }: { session: Session; shown: Slot[] }) {
  const open = session.openWindows();
  const corrected = shown.filter((slot) => slot.standing === "corrected");
  if (open.length > 0) {
    return (
      <span class="warn">
        {plural(open.length, "window")} partial: missing {whatWasMissing(session, open)}
      </span>
    );
  }
  if (corrected.length === 0) return <>{shown.length > 0 ? "All complete" : "None yet"}</>;
  return (
    <>
      All complete. {plural(corrected.length, "window")} corrected, after waiting for{" "}
      {whatWasMissing(session, corrected)}
    </>
  );
}

/** One mark for each recent window, the newest on the right. */
export function Timeline({ session }: { session: Session }) {
  const canvas = useRef<HTMLCanvasElement>(null);
  const size = useSize(canvas);
  // The marks stand still under the pointer, so that one can be read and clicked.
  const [held, setHeld] = useState<{ slots: Slot[]; x: number } | null>(null);
  const live = session.slots.slice(-Math.max(Math.floor(size.width / PITCH), 1));
  const shown = held?.slots ?? live;
  const start = size.width - shown.length * PITCH;
  const slotAt = (x: number) => shown[Math.floor((x - start) / PITCH)];
  const pointed = held ? slotAt(held.x) : undefined;
  const showAlone = (slot: Slot | undefined) => {
    if (slot) adjust({ sum: `pulses:${slot.first}-${slot.last}`, era: slot.era });
  };

  useLayoutEffect(() => {
    const context = prepare(canvas.current, size);
    if (!context) return;
    shown.forEach((slot, index) => {
      const { colour, height } = LOOKS[slot.standing];
      const tall = Math.round(size.height * height);
      context.fillStyle = slot === pointed ? THEME.text : colour;
      context.fillRect(start + index * PITCH, size.height - tall, PITCH - 1, tall);
    });
  });

  return (
    <section class="timeline" aria-label="Windows">
      <header>
        <h2>Windows</h2>
        <output aria-label="Windows' state">
          {pointed ? describeWindow(session, pointed) : <Summary session={session} shown={live} />}
          {!pointed && <span class="warn">{notLive(live.at(-1))}</span>}
        </output>
        <span class="key">
          {STANDINGS.map((standing) => (
            <span>
              <i
                style={{ background: LOOKS[standing].colour, height: 14 * LOOKS[standing].height }}
              />
              {standing}
            </span>
          ))}
        </span>
      </header>
      <canvas
        ref={canvas}
        title="Click a window to show it alone"
        onPointerMove={(event) => setHeld({ slots: shown, x: event.offsetX })}
        onPointerLeave={() => setHeld(null)}
        onClick={(event) => showAlone(slotAt(event.offsetX))}
      />
    </section>
  );
}
