import { useMemo } from "preact/hooks";
import { adjust, MAX_COMPARED, route } from "../model/route";

/** Chooses the past runs that are laid over a plot. */
export function CompareField() {
  const text = route.value.compare?.join(" ") ?? "";
  const choose = (input: HTMLInputElement) => {
    const runs = [...new Set(input.value.match(/\d+/g)?.map(Number))];
    if (input.reportValidity()) adjust({ compare: runs.length > 0 ? runs : undefined });
  };
  // The page renders often, which must not undo what is being typed.
  return useMemo(
    () => (
      <input
        class="compare"
        aria-label="Other runs"
        placeholder="Other runs"
        title={`Up to ${MAX_COMPARED} runs to lay over it, such as 12 15`}
        pattern={` *([1-9]\\d*\\b[ ,]*){0,${MAX_COMPARED}}`}
        value={text}
        onChange={(event) => choose(event.currentTarget)}
      />
    ),
    [text],
  );
}
