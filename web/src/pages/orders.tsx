import { useState } from "preact/hooks";
import { instrumentPath } from "../api/http";
import { calendar } from "../model/format";
import { usePolled } from "../model/hooks";
import type { Session } from "../model/session";
import { Panel } from "../parts/panel";

const POLL_MS = 10_000;
/** A gateway takes 2 s to say that the log does not answer, and tries must grow past that. */
const ORDERS_PATIENCE_MS = 10_000;

interface Order {
  command: string;
  detail: string;
  run: number | null;
  by: string;
  time_ns: number;
  at: number;
}

interface PageOfOrders {
  orders: Order[];
  older: number | null;
  lost: boolean;
}

function OrderRow({ order }: { order: Order }) {
  return (
    <tr>
      <td>{calendar(order.time_ns / 1e9)}</td>
      <td>{order.at}</td>
      <td>
        <bdi>{order.by}</bdi>
      </td>
      <td>{order.command.replaceAll("_", " ")}</td>
      <td>{order.run}</td>
      <td class="wide">
        <bdi>{order.detail}</bdi>
      </td>
    </tr>
  );
}

export function OrdersPage({ session }: { session: Session }) {
  // Where each page that was opened after the first begins.
  const [trail, setTrail] = useState<number[]>([]);
  const query = trail.length > 0 ? `?from=${trail.at(-1)}` : "";
  const path = `${instrumentPath(session.description.name)}/orders${query}`;
  const { value, error } = usePolled<PageOfOrders>(path, POLL_MS, ORDERS_PATIENCE_MS);
  const older = value?.older ?? null;
  return (
    <main class="sheet">
      <Panel title="Orders">
        {error && <p class="bad">{error}</p>}
        <table>
          <tr>
            {["When", "Pulse", "By", "Order", "Run", "About"].map((heading) => (
              <th>{heading}</th>
            ))}
          </tr>
          {value?.orders.map((order) => (
            <OrderRow order={order} />
          ))}
        </table>
        {value?.lost && <p class="bad">Some orders of that time are in no archive.</p>}
        {value?.orders.length === 0 && !value.lost && (
          <p class="muted">No order has been given yet.</p>
        )}
        {trail.length > 0 && (
          <button onClick={() => setTrail(trail.slice(0, -1))}>Newer orders</button>
        )}
        {older !== null && (
          <button onClick={() => setTrail([...trail, older])}>Older orders</button>
        )}
      </Panel>
    </main>
  );
}
