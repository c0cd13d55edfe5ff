import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { refusal, setToken, token } from "../api/http";
import type { Cluster } from "../api/types";
import { addressOf } from "../model/route";
import { Dialog, Field, Menu, named, type Answers } from "./controls";

export interface TopBarProps {
  cluster: Cluster | null;
  instrument?: string;
}

function SignIn({ user }: { user: string | null }) {
  const [asking, setAsking] = useState(false);
  const signIn = (answers: Answers) => {
    setToken(answers("token").trim());
    return true;
  };
  return (
    <>
      {token.value !== null && refusal.value === null ? (
        <button onClick={() => setToken(null)}>Sign out{user && ` ${user}`}</button>
      ) : (
        <button onClick={() => setAsking(true)}>Sign in</button>
      )}
      {asking && (
        <Dialog title="Sign in" action="Sign in" onSubmit={signIn} onClose={() => setAsking(false)}>
          <Field label="Token">
            <input
              name="token"
              type="password"
              required
              pattern="\s*[!-~]+\s*"
              autocomplete="off"
            />
          </Field>
          <p class="muted">
            Ask the operator for one, or open the address that <code>halvard viewer</code> prints.
          </p>
        </Dialog>
      )}
    </>
  );
}

export function TopBar(props: TopBarProps & { children?: ComponentChildren }) {
  const { cluster, instrument, children } = props;
  const open = (name: string | undefined) => {
    location.hash = addressOf(name === undefined ? { tab: "overview" } : { instrument: name });
  };
  return (
    <header class="top-bar">
      <a class="brand" href={addressOf({ tab: "overview" })}>
        <img src="icon.svg" alt="" /> Halvard
      </a>
      {cluster && (
        <Menu
          label="Instrument"
          options={[[undefined, "All instruments"], ...named(cluster.instruments)]}
          value={instrument}
          onChange={open}
        />
      )}
      {children ?? <span class="apart" />}
      <SignIn user={cluster?.user ?? null} />
    </header>
  );
}
