import { createContext, type ComponentChildren } from "preact";
import { useContext, useRef } from "preact/hooks";
import type { Picture } from "../api/decode";
import type { Extent, PictureHeader, Reduction } from "../api/types";
import { savePicture } from "../model/downloads";
import { coverage, describeExtent, fileWords } from "../model/extent";
import { noteOn } from "../model/reductions";
import { route } from "../model/route";
import { PanelSubject, subjectOf } from "../model/zoom";

/** Those of the run that is shown. */
export const Reductions = createContext<readonly Reduction[]>([]);

export interface Downloads {
  /** What the picture is of. Its runs and pulses follow, in the file's name and in the caption. */
  name: string[];
  extent: () => Extent | Picture;
  /** What it is made from, if that is a histogram. */
  counted?: Pick<PictureHeader, "histogram" | "exposure">;
  saveCsv: () => void;
}

interface PanelProps {
  title: string;
  /** The name of what it shows, if that can change. Its zoom is kept for that alone. */
  shown?: string;
  class?: string;
  controls?: ComponentChildren;
  downloads?: Downloads;
  children: ComponentChildren;
}

export function Panel({ title, shown, controls, downloads, children, ...rest }: PanelProps) {
  const body = useRef<HTMLDivElement>(null);
  const counted = downloads?.counted;
  const reduction = useContext(Reductions).find(({ id }) => id === counted?.histogram.id);
  const note = counted && reduction && noteOn(reduction, counted.exposure);
  const savePng = () => {
    if (!body.current || !downloads) return;
    const extent = downloads.extent();
    const caption = [
      ...downloads.name,
      "tiles" in extent ? coverage(extent, route.value.per) : describeExtent(extent),
      ...(note ? [note] : []),
    ];
    savePicture(body.current, [...downloads.name, fileWords(extent)], caption.join(" · "));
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
        {note && <p class="warn plot-note">{note}</p>}
        <PanelSubject.Provider value={subjectOf(title, shown)}>{children}</PanelSubject.Provider>
      </div>
    </section>
  );
}

/** Says why a plot has nothing to show. */
export function Empty({ children }: { children: ComponentChildren }) {
  return <p class="empty">{children}</p>;
}

/** The line under a plot. It ends in "partial", which a narrow panel must not cut off. */
export function Coverage({ picture }: { picture: Picture | null }) {
  const text = picture ? coverage(picture, route.value.per) : "";
  const partial = / · partial$/.exec(text);
  return (
    <>
      <output class="coverage" aria-label="Coverage" title={text}>
        <span>{text.slice(0, partial?.index)}</span>
        {partial && <span class="warn">{partial[0]}</span>}
      </output>
      <Notes picture={picture} />
    </>
  );
}

/** What its axes ignore. */
function Notes({ picture }: { picture: Picture | null }) {
  const text = picture?.notes?.join(" ");
  return text ? (
    <span class="warn" title={text}>
      {text}
    </span>
  ) : null;
}
