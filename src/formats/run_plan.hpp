#pragma once

// A run as it is ordered.

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace halvard {

/// Both ends are included.
struct ValueRange {
  double low = 0;
  double high = 0;

  bool contains(double value) const { return low <= value && value <= high; }
  /// A range without bounds is that of a value which is not known, and so is in none.
  bool contains(ValueRange values) const {
    return contains(values.low) && contains(values.high) && std::isfinite(values.low);
  }
  /// The least range that holds both.
  ValueRange with(std::optional<ValueRange> more) const {
    return more ? ValueRange{std::min(low, more->low), std::max(high, more->high)} : *this;
  }
  bool operator==(const ValueRange&) const = default;
  MSGPACK_DEFINE(low, high)
};

/// A run stops by itself once it reaches any of these that is not 0.
struct Preset {
  double seconds = 0;
  double charge_uah = 0;
  /// Events that reach the histograms: of `monitor`, in `histogram`, or else of all detectors.
  uint64_t counts = 0;
  std::string monitor;
  std::string histogram;
  /// Only the bins of that histogram whose centres on its last axis are in it.
  std::optional<ValueRange> range;
  /// One over the square root of those counts, or else that of the run's published `result`.
  double relative_error = 0;
  std::string result;
  bool operator==(const Preset&) const = default;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.seconds, it.charge_uah, it.counts, it.monitor,
                                            it.histogram, it.range, it.relative_error, more...);
  }
  /// Every entry of timing has its runs' presets, so they name a result only if they have one.
  void msgpack_pack(auto& packer) const {
    result.empty() ? fields(*this).msgpack_pack(packer)
                   : fields(*this, result).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, result).msgpack_unpack(packed);
  }
};

/// Something that a user says of a run, such as its sample.
struct RunField {
  enum class Form : uint8_t { kText, kNumber, kList };

  Form form = Form::kText;
  /// Only a list has other than one. A number is as JSON writes it.
  std::vector<std::string> texts;

  std::string text() const { return fmt::to_string(fmt::join(texts, ", ")); }
  bool operator==(const RunField&) const = default;
  MSGPACK_DEFINE(form, texts)
};

using RunFields = std::map<std::string, RunField>;

/// A run counts only while a sensor is known to be in this range.
struct Gate {
  ValueRange range;
  /// The sensor's, which ingest fills in.
  std::string unit;
  bool operator==(const Gate&) const = default;
  MSGPACK_DEFINE(range, unit)
};

/// By sensor.
using Gates = std::map<std::string, Gate>;

/// A run as commanded. It is recorded whenever it changes: when it is started, at the latest in
/// the entry with its first window, and when its end is fixed.
struct RunPlan {
  RunId id = kNoRun;
  std::string title;
  Pulse begin;
  /// One past its last pulse.
  std::optional<Pulse> end;
  Preset preset;
  std::string started_by;
  std::string stopped_by;
  /// It was ordered for no stated pulse, so `begin` moves on to the first that timing declares.
  bool waits_for_pulse = false;
  /// It was stopped while it was planned for a later pulse, so it never became the newest run.
  bool cancelled = false;
  RunFields fields;
  Gates gates;
  /// As in a `PulseInfo`, for its next pulse.
  uint8_t held = 0;
  /// It begins once the run before it has ended. Until then `begin` is the era's last ID.
  bool queued = false;
  bool operator==(const RunPlan&) const = default;
  MSGPACK_DEFINE(id, title, begin, end, preset, started_by, stopped_by, waits_for_pulse, cancelled,
                 fields, gates, held, queued)
};

}  // namespace halvard

MSGPACK_ADD_ENUM(halvard::RunField::Form)
