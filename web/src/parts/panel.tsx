import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import type { Picture } from "../api/decode";
import { savePicture } from "../model/downloads";
import { exact, measured } from "../model/format";

export interface Downloads {
  /** The words of the file's name. */
  name: string[];
  caption: string;
  saveCsv: () => void;
}

interface PanelProps {
  title: string;
  class?: string;
  controls?: ComponentChildren;
  downloads?: Downloads;
  children: ComponentChildren;
}

export function Panel({ title, controls, downloads, children, ...rest }: PanelProps) {
  const body = useRef<HTMLDivElement>(null);
  const savePng = () => {
    if (body.current && downloads) savePicture(body.current, downloads.name, downloads.caption);
  };
  return (
    <section class={`panel ${rest.class ?? ""}`} aria-label={title}>
      <header>
        <h2>{title}</h2>
        {controls}
        {downloads && (
          <span class="downloads">
            <button title="Download the numbers" onClick={downloads.saveCsv}>
              CSV
            </button>
            <button title="Download the picture" onClick={savePng}>
              PNG
            </button>
          </span>
        )}
      </header>
      <div class="body" ref={body}>
        {children}
      </div>
    </section>
  );
}

/** Says why a plot has nothing to show. */
export function Empty({ children }: { children: ComponentChildren }) {
  return <p class="empty">{children}</p>;
}

/** Exactly what a picture adds up. */
export function coverage(picture: Picture): string {
  const { run, first_pulse, last_pulse, exposure, complete, total } = picture;
  if (first_pulse === null || last_pulse === null) return "No pulses yet";
  return [
    ...(run === null ? [] : [`Run ${run}`]),
    `${exact(total)} counts`,
    `${measured(exposure.seconds)} s`,
    `${measured(exposure.charge_uah)} µAh`,
    `pulses ${first_pulse}–${last_pulse}`,
    ...(complete ? [] : ["partial"]),
  ].join(" · ");
}
