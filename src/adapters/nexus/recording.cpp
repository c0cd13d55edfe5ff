#include "adapters/nexus/recording.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include "adapters/nexus/id_ranges.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/units.hpp"
#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::nexus {
namespace {

/// The one unit, if any, in which the longest flight is from a tenth of a pulse period to five.
double infer_offset_unit(const Recording& recording, const Note& note) {
  double longest = 0;
  for (const EventStream& stream : recording.streams) {
    if (!stream.offsets.attribute("units").empty()) continue;
    std::vector<double> sample(std::min(stream.size, EventStream::kMaxRead));
    stream.offsets.read(0, std::span(sample));
    for (const double offset : sample) longest = std::max(longest, offset);
  }
  for (const char* unit : {"ns", "us", "ms", "s"}) {
    const double unit_ns = nanoseconds_in(unit).value_or(0);
    if (longest * unit_ns <= recording.period_ns / 10 ||
        longest * unit_ns > recording.period_ns * 5)
      continue;
    note(fmt::format(
        "event_time_offset has no units; only {} fits the pulse period (--time-unit overrides)",
        unit));
    return unit_ns;
  }
  throw Error(
      "event_time_offset has no units, and its values (up to {:g}) do not settle them; give "
      "--time-unit",
      longest);
}

void find_offset_units(Recording& recording, const ReadOptions& options, const Note& note) {
  std::optional<double> inferred;
  for (EventStream& stream : recording.streams) {
    const std::string unit = stream.offsets.attribute("units");
    if (!options.time_unit.empty()) {
      stream.offset_unit_ns = stated_unit("--time-unit", options.time_unit);
    } else if (const std::optional<double> size = nanoseconds_in(unit)) {
      stream.offset_unit_ns = *size;
    } else if (stream.size > 0) {
      if (!unit.empty())
        stream.offsets.fail(fmt::format("{:?} is no unit of time; give --time-unit", unit));
      if (!inferred) inferred = infer_offset_unit(recording, note);
      stream.offset_unit_ns = *inferred;
    }
    stream.offset_unit_ns *= stream.offsets.attribute_number("scaling_factor").value_or(1);
    // Some writers repeat the pulses' origin here, which shifts no flight.
    const std::string text = stream.offsets.attribute("offset");
    if (parse_number<double>(text) || !parse_time(text))
      stream.offset_shift = stream.offsets.attribute_number("offset").value_or(0);
  }
}

/// NeXus masks a pixel that has any of the low 16 bits. The others are only labels.
std::vector<PixelRange> read_mask(const Recording& recording) {
  recording.contents.require_readable("instrument");
  for (const EventStream& stream : recording.streams) {
    if (stream.name.ends_with("_events"))
      recording.contents.require_readable(without_events_suffix(stream.name));
  }
  std::vector<uint32_t> masked;
  for (const Node& detector : recording.contents.detectors) {
    for (const std::string& name : detector.names()) {
      if (!name.starts_with("pixel_mask") || name.ends_with("_applied")) continue;
      const std::optional<Node> field = detector.find(name);
      // Others than `pixel_mask` and `pixel_mask_N` may only describe a mask.
      const bool is_mask =
          name.find_first_not_of("_0123456789", std::strlen("pixel_mask")) == std::string::npos;
      if (!field || (!is_mask && !field->holds_numbers())) continue;
      if (!field->holds_numbers()) throw Unreadable("{} is not a list of numbers", field->path());
      const std::vector<int64_t> bits = field->read<int64_t>();
      const auto masks = [](int64_t pixel) { return (pixel & 0xFFFF) != 0; };
      if (std::ranges::none_of(bits, masks)) continue;
      const std::optional<Node> numbers = pixel_numbers_of(detector);
      if (!numbers || numbers->size() != bits.size())
        field->fail("it needs a detector_number of the same size, to say which pixels it masks");
      std::vector<bool> chosen(bits.size());
      std::transform(bits.begin(), bits.end(), chosen.begin(), masks);
      std::ranges::copy(carried_ids(recording, *numbers, chosen), std::back_inserter(masked));
    }
  }
  return normalise(ranges_of(masked));
}

/// NeXus has a `detector_number` list what the events carry, and ISIS has it list detector ids.
/// Returns how many more of the map's detectors it has than of its spectra, unless it has no
/// detector.
std::optional<int64_t> lean_to_detectors(const Recording& recording, const Node& numbers) {
  if (recording.spectra.empty() || numbers.name() == "spectrum_index") return std::nullopt;
  const std::vector<PixelRange> listed = normalise(ranges_of(numbers.read<uint32_t>()));
  const auto count = [&](uint32_t MappedPixel::*column) {
    return std::ranges::count_if(
        recording.spectra, [&](uint32_t id) { return contains(listed, id); }, column);
  };
  const int64_t detectors = count(&MappedPixel::detector);
  return detectors > 0 ? std::optional(detectors - count(&MappedPixel::spectrum)) : std::nullopt;
}

/// One that seems to veto something stops a replay, since its meaning is not known.
void note_unknown_fields(Recording& recording, const Note& note) {
  static const std::set<std::string> kKnown{"event_id",
                                            "event_pixel_id",
                                            "event_index",
                                            "event_time_zero",
                                            "event_time_offset",
                                            "event_time_of_flight",
                                            "pulse_time",
                                            "event_frame_number",
                                            "frame_number",
                                            "event_time_bins",
                                            "event_time_offset_shift",
                                            "cue_index",
                                            "cue_timestamp_zero",
                                            "total_counts",
                                            "pulse_height",
                                            "period_number",
                                            "event_weight",
                                            "event_weights",
                                            "weight",
                                            "weights"};
  std::set<std::string> unknown;
  for (const EventStream& stream : recording.streams) {
    if (stream.group.attribute("NX_class") != "NXevent_data") continue;
    for (const std::string& name : stream.group.names()) {
      if (kKnown.contains(name)) continue;
      unknown.insert(name);
      if (name.find("veto") == std::string::npos) continue;
      const Node field = stream.group.child(name);
      if (field.holds_numbers() &&
          std::ranges::any_of(field.read<int64_t>(), [](int64_t bits) { return bits != 0; }))
        recording.veto_doubt =
            fmt::format("{} seems to veto pulses, in a way that is not known", field.path());
    }
  }
  if (!unknown.empty())
    note(fmt::format("these fields of events are not known, and are ignored: {}",
                     fmt::join(unknown, ", ")));
}

void set_uncharged_apart(Recording& recording) {
  for (PulseInfo& pulse : recording.pulses) {
    if (!std::isnan(pulse.charge_uah)) continue;
    pulse.charge_uah = 0;
    add_range(recording.uncharged, {pulse.pulse, pulse.pulse + 1});
  }
}

}  // namespace

bool lists_spectra(const Recording& recording, const Node& numbers) {
  return !recording.spectra.empty() && lean_to_detectors(recording, numbers).value_or(0) <= 0;
}

std::vector<uint32_t> carried_ids(const Recording& recording, const Node& numbers,
                                  const std::vector<bool>& chosen) {
  const std::vector<uint32_t> listed = listed_ids(recording, numbers);
  std::vector<uint32_t> ids;
  for (size_t at = 0; at < listed.size(); ++at) {
    if (chosen.empty() || chosen[at]) ids.push_back(listed[at]);
  }
  const std::optional<int64_t> lean = lean_to_detectors(recording, numbers);
  if (!lean || *lean < 0) return ids;
  const std::vector<PixelRange> wanted = normalise(ranges_of(ids));
  std::vector<uint32_t> mapped;
  for (const MappedPixel& row : recording.spectra) {
    if (contains(wanted, row.detector)) mapped.push_back(row.spectrum);
  }
  if (*lean == 0 && !chosen.empty() && normalise(ranges_of(mapped)) != wanted) {
    throw Ambiguous("{}: by the map it may list detectors or spectra, so its mask is in doubt",
                    numbers.path());
  }
  return *lean > 0 ? mapped : ids;
}

EventList EventStream::read(uint64_t first, uint64_t count) const {
  thread_local std::vector<double> flights;
  flights.resize(count);
  offsets.read(first, std::span(flights));
  EventList events;
  events.tofs_ns.resize(count);
  std::ranges::transform(flights, events.tofs_ns.begin(), [this](double flight) {
    // Rounding down keeps an event on its side of every edge that is a whole nanosecond.
    const double ns = (flight + offset_shift) * offset_unit_ns + 1e-6;
    if (!(ns >= -0x1p31 && ns < 0x1p31)) return std::numeric_limits<int32_t>::max();
    const auto towards_zero = static_cast<int32_t>(ns);
    return towards_zero - (towards_zero > ns ? 1 : 0);
  });
  if (only_id) events.ids.assign(count, static_cast<uint32_t>(*only_id + id_offset));
  if (!ids) return events;
  thread_local std::vector<int64_t> wide;
  wide.resize(count);
  ids->read(first, std::span(wide));
  events.ids.resize(count);
  std::ranges::transform(wide, events.ids.begin(), [own = own_ids, by = id_offset](int64_t id) {
    return id < own.first || id > own.last ? UINT32_MAX : static_cast<uint32_t>(id + by);
  });
  return events;
}

Recording open_recording(const ReadOptions& options, const Instrument* instrument,
                         const Note& note) {
  const double pulse_hz = instrument == nullptr ? 0 : instrument->pulse_hz;
  const Contents contents = list_contents(options.file, options.entry, note);
  Recording recording{contents, FileClock(contents.entry, options)};
  if (!options.spectrum_map.empty()) recording.spectra = read_spectrum_map(options.spectrum_map);
  open_streams(recording, options, note);
  separate_detectors(recording, instrument, note);
  find_pulses(recording, options, pulse_hz, note);
  if (is_export(contents.entry)) read_exported_gaps(recording, pulse_hz);
  refuse_repeated_events(recording, options);
  find_offset_units(recording, options, note);
  read_pulse_logs(recording, options, note);
  keep_pulses_of_run(recording, note);
  set_uncharged_apart(recording);
  read_sensors(recording, note);
  try {
    recording.mask = read_mask(recording);
  } catch (const Ambiguous& doubt) {
    recording.veto_doubt = doubt.what();
  } catch (const Unreadable& fault) {
    recording.veto_doubt = fault.what();
  }
  if (!is_export(contents.entry)) note_unknown_fields(recording, note);
  return recording;
}

}  // namespace halvard::nexus
