import { createContext, type ComponentChildren } from "preact";
import { useContext, useLayoutEffect, useRef, useState } from "preact/hooks";
import { unsent } from "../api/http";
import { dismiss, notices, type Tone } from "../model/notices";

export const NEEDS_STEER =
  "Sign in with a token that may steer. 'halvard viewer' prints an address with yours.";

export type Option<Value> = [value: Value, label: string];

interface ChoiceProps<Value> {
  label: string;
  options: Option<Value>[];
  value: Value;
  onChange: (value: Value) => void;
}

/** A few options side by side, of which one is pressed. */
export function Switch<Value>({ label, options, value, onChange }: ChoiceProps<Value>) {
  return (
    <div class="switch" role="group" aria-label={label}>
      {options.map(([option, text]) => (
        <button type="button" aria-pressed={option === value} onClick={() => onChange(option)}>
          {text}
        </button>
      ))}
    </div>
  );
}

type Scale = "linear" | "log";
const SCALES: Option<Scale>[] = [
  ["linear", "Linear"],
  ["log", "Log"],
];

export function ScaleSwitch(props: { value: Scale; onChange: (scale: Scale) => void }) {
  return <Switch label="Scale" options={SCALES} {...props} />;
}

export function Menu<Value>({ label, options, value, onChange }: ChoiceProps<Value>) {
  const menu = useRef<HTMLSelectElement>(null);
  const chosen = options.findIndex(([option]) => option === value);
  // Setting the choice on each of ten renders a second would disturb an open menu.
  useLayoutEffect(() => {
    if (menu.current) menu.current.selectedIndex = chosen;
  }, [chosen, options.length]);
  const choose = (index: number) => {
    const option = options[index];
    if (option) onChange(option[0]);
  };
  return (
    <select ref={menu} aria-label={label} onChange={(e) => choose(e.currentTarget.selectedIndex)}>
      {options.map(([, text]) => (
        <option>{text}</option>
      ))}
    </select>
  );
}

export function named(items: { name: string }[]): Option<string>[] {
  return items.map(({ name }) => [name, name]);
}

export function Badge({ tone, children }: { tone: Tone; children: ComponentChildren }) {
  return <span class={`badge ${tone}`}>{children}</span>;
}

export function Figure(props: { label: string; unit?: string; children: ComponentChildren }) {
  return (
    <div class="figure">
      <span>{props.label}</span>
      <b>
        <data aria-label={props.label}>{props.children}</data> <small>{props.unit}</small>
      </b>
    </div>
  );
}

export function Field({ label, children }: { label: string; children: ComponentChildren }) {
  return (
    <label class="field">
      <span>{label}</span>
      {children}
    </label>
  );
}

/** A form's fields by name. An unticked box is "". */
export type Answers = (name: string) => string;

interface DialogProps {
  title: string;
  action: string;
  /** Returns whether the dialog is done. */
  onSubmit: (answers: Answers) => Promise<boolean> | boolean;
  onClose: () => void;
  children: ComponentChildren;
}

export function Dialog({ title, action, onSubmit, onClose, children }: DialogProps) {
  const dialog = useRef<HTMLDialogElement>(null);
  const [busy, setBusy] = useState(false);
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const submit = async (form: HTMLFormElement) => {
    const data = new FormData(form);
    setBusy(true);
    const done = await onSubmit((name) => (data.get(name) as string | null) ?? "");
    setBusy(false);
    // If it was closed meanwhile, `onClose` would close the next one.
    if (done && dialog.current) onClose();
  };
  return (
    <dialog ref={dialog} aria-label={title} onClose={onClose}>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          void submit(event.currentTarget);
        }}
      >
        <h2>{title}</h2>
        {children}
        {busy && (
          <p class="warn">
            {unsent.value > 0
              ? "The command waits for the cluster, and is sent as soon as that answers."
              : "The command has been sent and cannot be taken back. Its answer will follow."}
          </p>
        )}
        <footer>
          <button type="button" onClick={onClose}>
            {busy ? "Close" : "Cancel"}
          </button>
          <button class="primary" disabled={busy}>
            {action}
          </button>
        </footer>
      </form>
      <Notices />
    </dialog>
  );
}

type Question = (close: () => void) => ComponentChildren;
const Ask = createContext<(question: Question) => void>(() => undefined);

/** Gives the function that opens a dialog in the `Dialogs` around the caller. */
export const useAsk = () => useContext(Ask);

/** Holds its children's dialog, which so outlives a row that leaves its list. */
export function Dialogs({ children }: { children: ComponentChildren }) {
  const [open, setOpen] = useState<{ question: Question } | null>(null);
  const [ask] = useState(() => (question: Question) => setOpen({ question }));
  return (
    <Ask.Provider value={ask}>
      {children}
      {open?.question(() => setOpen(null))}
    </Ask.Provider>
  );
}

/** A modal dialog hides the rest of the page, so it shows the notices itself. */
export function Notices() {
  return (
    <div class="notices" role="log">
      {notices.value.map((notice) => (
        <button class={notice.tone} title="Dismiss" onClick={() => dismiss(notice)}>
          {notice.text}
        </button>
      ))}
    </div>
  );
}

/** Unticked, it gives no value, and so leaves the address. */
export function Tick(props: { label: string; value?: boolean; onChange: (on?: true) => void }) {
  const { label, value = false, onChange } = props;
  return (
    <label class="muted">
      <input type="checkbox" checked={value} onChange={() => onChange(value ? undefined : true)} />
      {label}
    </label>
  );
}
