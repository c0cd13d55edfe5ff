"""Pulse IDs may repeat after a restart of timing, so the record puts each ID's era above it."""

ID_BITS = 53
PULSE_KEYS = {"pulse", "first_pulse", "last_pulse", "closed", "at"}


def in_era(era, pulse):
    return (era << ID_BITS) + pulse


def era_of(pulse):
    return pulse >> ID_BITS


def id_of(pulse):
    return pulse % (1 << ID_BITS)


def with_eras(item, era=0):
    """What a cluster said, with every pulse under the nearest `era` around it."""
    if isinstance(item, list):
        return [with_eras(part, era) for part in item]
    if not isinstance(item, dict):
        return item
    era = era if item.get("era") is None else item["era"]
    lifted = {
        key: in_era(era, value)
        if key in PULSE_KEYS and value is not None
        else with_eras(value, era)
        for key, value in item.items()
    }
    if item.get("last_era") is not None:
        lifted["last_pulse"] = in_era(item["last_era"], item["last_pulse"])
    return lifted


def without_eras(item):
    if isinstance(item, list):
        return [without_eras(part) for part in item]
    if not isinstance(item, dict):
        return item
    return {k: id_of(v) if k in PULSE_KEYS else without_eras(v) for k, v in item.items()}


def asking_for(first, last):
    """The arguments with which Python asks for these pulses."""
    return {"pulses": (id_of(first), id_of(last)), "era": era_of(first)}
