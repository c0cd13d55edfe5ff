import type { CurveHeader, MaskHeader, PictureHeader, RegionHeader } from "./types";

/** One binary message of the WebSocket. */
export interface Packet {
  view: number;
  header: PictureHeader | RegionHeader | MaskHeader | CurveHeader;
  cells: ArrayBuffer;
}

export function decodePacket(buffer: ArrayBuffer): Packet {
  const prefix = new DataView(buffer);
  const length = prefix.getUint32(4, true);
  const text = new TextDecoder().decode(new Uint8Array(buffer, 8, length));
  return {
    view: prefix.getUint32(0, true),
    header: JSON.parse(text) as Packet["header"],
    cells: buffer.slice(8 + length),
  };
}

export interface Picture extends PictureHeader {
  /** The counts of each cell. They are approximate if `dtype` is `log8`. */
  counts: ArrayLike<number>;
}

export function toPicture(header: PictureHeader, cells: ArrayBuffer): Picture {
  return { ...header, counts: decodeCells(header, cells) };
}

export interface Reduced extends CurveHeader {
  values: Float32Array;
  errors: Float32Array;
  /** For each axis. */
  edges: Float32Array[];
}

/** From a coarse view. */
export function toReduced(header: CurveHeader, cells: ArrayBuffer): Reduced {
  const numbers = new Float32Array(cells);
  let next = 0;
  const take = (count: number) => numbers.subarray(next, (next += count));
  const size = header.axes.reduce((product, axis) => product * axis.cells, 1);
  const [values, errors] = [take(size), take(size)];
  return { ...header, values, errors, edges: header.axes.map((axis) => take(axis.cells + 1)) };
}

function decodeCells({ dtype, low, high }: PictureHeader, cells: ArrayBuffer): ArrayLike<number> {
  switch (dtype) {
    case "u8":
      return new Uint8Array(cells);
    case "u16":
      return new Uint16Array(cells);
    case "u32":
      return new Uint32Array(cells);
    case "u64":
      return Float64Array.from(new BigUint64Array(cells), Number);
    case "log8": {
      const levels = Float32Array.from({ length: 256 }, (_, byte) =>
        byte === 0 ? 0 : low * (high / low) ** ((byte - 1) / 254),
      );
      const bytes = new Uint8Array(cells);
      const counts = new Float32Array(bytes.length);
      for (let i = 0; i < bytes.length; i++) counts[i] = levels[bytes[i] ?? 0] ?? 0;
      return counts;
    }
  }
}
