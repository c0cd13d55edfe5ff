import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { describeError, refusal, setToken, token } from "../api/http";
import { beginSignOn, signOut, type Provider } from "../api/sign-on";
import type { Cluster } from "../api/types";
import { usePolled } from "../model/hooks";
import { notify } from "../model/notices";
import { addressOf } from "../model/route";
import { Dialog, Field, Menu, named, type Answers } from "./controls";

export interface TopBarProps {
  cluster: Cluster | null;
  instrument?: string;
}

const PROVIDER_POLL_MS = 5000;

/** Nothing if the facility has no sign-on. */
function SignOn() {
  const { value, error } = usePolled<{ provider: Provider | null }>(
    "/api/sign-on",
    PROVIDER_POLL_MS,
  );
  const provider = value?.provider;
  if (!provider) return error === null ? null : <p class="muted">{error}</p>;
  const begin = () =>
    void beginSignOn(provider).catch((fault: unknown) => notify("bad", describeError(fault)));
  return (
    <p>
      <button type="button" onClick={begin}>
        Use my account at {new URL(provider.issuer).hostname}
      </button>
    </p>
  );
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
        <button onClick={signOut}>Sign out{user && ` ${user}`}</button>
      ) : (
        <button onClick={() => setAsking(true)}>Sign in</button>
      )}
      {asking && (
        <Dialog title="Sign in" action="Sign in" onSubmit={signIn} onClose={() => setAsking(false)}>
          <SignOn />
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
