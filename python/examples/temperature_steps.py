"""Steps a temperature, counts to a preset at each step, and prints where the strongest peak is.

    python3 temperature_steps.py small --kelvin 280 290 300 --counts 1000000

The cluster is the one that HALVARD_CLUSTER names.
"""

import argparse

import halvard


def set_temperature(kelvin: float) -> None:
    """Replace this with a call to your controller."""
    print(f"set the temperature to {kelvin} K", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("instrument")
    parser.add_argument("--kelvin", type=float, nargs="+", required=True)
    parser.add_argument("--tolerance", type=float, default=0.5)
    parser.add_argument("--counts", type=int, default=1_000_000)
    options = parser.parse_args()

    instrument = halvard.connect(options.instrument)
    for kelvin in options.kelvin:
        set_temperature(kelvin)
        instrument.wait_for_reading("temperature", kelvin, tolerance=options.tolerance, hold=0.5)
        run = instrument.count(f"{kelvin} K", counts=options.counts)
        pattern = instrument.histogram("d_spacing", run=run.id)
        peak = pattern.centres[pattern.counts.sum(axis=0).argmax()]
        print(f"run {run.id}: {run.exposure.events} events, peak at {peak:.4f} A", flush=True)


if __name__ == "__main__":
    main()
