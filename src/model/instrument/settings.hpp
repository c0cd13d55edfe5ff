#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "model/instrument/sensor.hpp"

namespace halvard {

/// Pixel ids from `first` to `last`, both included.
struct PixelRange {
  uint32_t first = 0;
  uint32_t last = 0;
  bool operator==(const PixelRange&) const = default;
  MSGPACK_DEFINE(first, last)
};

/// docs/reference/instrument.md gives each one's unit and formula.
enum class Quantity : uint8_t {
  kTimeOfFlight,
  kWavelength,
  kDSpacing,
  kQ,
  kEnergy,
  kEnergyTransfer,
  kTwoTheta,
  kQx,
  kQy,
  kQz,
  kQLabX,
  kQLabY,
  kQLabZ,
  kH,
  kK,
  kL,
  kGroup,
  // These three are of the pulse.
  kPeriod,
  kRunTime,
  kSensor,
  // The pixel's, in its bank's picture.
  kColumn,
  kRow,
};

struct Axis {
  Quantity quantity = Quantity::kTimeOfFlight;
  double low = 0;
  double high = 0;
  uint32_t bins = 0;
  bool logarithmic = false;
  /// The neutron's fall after the sample is allowed for.
  bool gravity = false;
  /// Only for `kSensor`: its name, and the unit that it had when the axis was ordered.
  std::string sensor;
  std::string unit;
  /// Empty, or the direction that a component of Q goes along instead of its own. See `row_along`.
  std::vector<double> vector;
  bool operator==(const Axis&) const = default;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.quantity, it.low, it.high, it.bins, it.logarithmic,
                                            it.gravity, it.sensor, it.unit, more...);
  }
  /// Without a vector it has the bytes of level 3, which checksums of descriptions go by.
  void msgpack_pack(auto& packer) const {
    vector.empty() ? fields(*this).msgpack_pack(packer)
                   : fields(*this, vector).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) {
    fields(*this, vector).msgpack_unpack(packed);
  }
};

/// Without an axis, a detector image: one bin for each pixel, bank after bank, row after row.
/// Otherwise an array with a dimension for the pixel groups and then one for each axis, in C order.
struct HistogramSpec {
  HistogramId id = 0;
  std::string name;
  /// The last axis.
  std::optional<Axis> axis;
  /// Each bank's pixels are cut into this many equal groups. With 0 all banks form one group.
  uint32_t groups_per_bank = 0;
  /// If not empty, only these pixels count, as one group.
  std::vector<PixelRange> region;
  /// If not empty, this monitor's events count instead of the banks', as one group.
  std::string monitor;
  /// Those before the last, if the axes were given as a list.
  std::optional<std::vector<Axis>> outer_axes;
  /// If not empty, only these banks count.
  std::vector<std::string> banks;
  /// Its `motors_of`. Ingest fills them in, and begins a new binning if they change.
  std::vector<std::string> motors;
  /// That of the instrument whose banks and sources it is laid out for. It is filled in likewise.
  uint32_t makeup = 0;
  /// An event counts only if it is on all of these too. Each has one bin, whose ends may be
  /// infinite, and they are in the order of their quantities.
  std::vector<Axis> cuts;

  std::vector<Axis> axes() const {
    std::vector<Axis> all = outer_axes.value_or(std::vector<Axis>());
    if (axis) all.push_back(*axis);
    return all;
  }
  /// All that an event's bin depends on.
  std::vector<Axis> axes_and_cuts() const {
    std::vector<Axis> all = axes();
    all.insert(all.end(), cuts.begin(), cuts.end());
    return all;
  }
  /// `all` is not empty.
  void set_axes(std::vector<Axis> all) {
    axis = all.back();
    all.pop_back();
    outer_axes = std::move(all);
  }
  bool operator==(const HistogramSpec&) const = default;

  static auto fields(auto& it, auto&... more) {
    return msgpack::type::make_define_array(it.id, it.name, it.axis, it.groups_per_bank, it.region,
                                            it.monitor, it.outer_axes, it.banks, it.motors,
                                            it.makeup, more...);
  }
  /// As an axis's vector, its cuts are packed only if it has any.
  void msgpack_pack(auto& packer) const {
    cuts.empty() ? fields(*this).msgpack_pack(packer) : fields(*this, cuts).msgpack_pack(packer);
  }
  void msgpack_unpack(const msgpack::object& packed) { fields(*this, cuts).msgpack_unpack(packed); }
};

/// Doubles for each pixel of a bank, by position. They are saved once, as the bodies of entries of
/// the timing stream, and whatever else is stored only names them.
struct PixelTable {
  uint64_t hash = 0;
  Offset at;
  /// Empty until they are fetched.
  Bytes values;
  /// The entries of its sections after the first, which is `at`.
  std::vector<Offset> more;

  Offset entry(size_t section) const { return section == 0 ? at : more[section - 1]; }
  Offset last() const { return entry(more.size()); }
  bool operator==(const PixelTable& other) const { return hash == other.hash; }
  MSGPACK_DEFINE(hash, at, values, more)
};

/// Says which bytes of a table go with it.
struct TableSection {
  /// The first part that has the table.
  std::string part;
  uint64_t hash = 0;
  uint64_t begin = 0;
  uint64_t table_bytes = 0;
  MSGPACK_DEFINE(part, hash, begin, table_bytes)
};

/// Keys of a description that change together, such as a bank's place. See `revision.hpp`.
struct Part {
  /// TOML, as in a facility file.
  std::string keys;
  /// It stands for the file that the keys name.
  std::optional<PixelTable> table;
  bool operator==(const Part&) const = default;
  MSGPACK_DEFINE(keys, table)
};

/// By `kind/name`.
using Parts = std::map<std::string, Part>;

/// How a description differs from the first one, which every host keeps.
struct Revision {
  /// 0 is the first description. It rises with every change.
  uint64_t version = 0;
  Parts parts;
  /// The same for the facility file as it was last applied. Their tables are never fetched.
  Parts filed;
  /// The `part_identity` of what later files have replaced in it, oldest first.
  std::vector<uint64_t> superseded;
  /// Oldest first. A source that is behind may still have readings of them.
  std::vector<FormerSensor> former_sensors;
  /// By name, those of its sensors whose generation is not 0.
  std::map<std::string, SensorStart> sensor_starts;
  bool operator==(const Revision&) const = default;
  MSGPACK_DEFINE(version, parts, filed, superseded, former_sensors, sensor_starts)
};

/// The part of an instrument that may change while it runs. It travels in the timing stream.
struct Settings {
  /// Counts from 1, and rises with every change.
  uint64_t version = 0;
  std::vector<HistogramSpec> histograms;
  std::vector<PixelRange> mask;
  /// A pulse is vetoed if its veto bits overlap these.
  uint32_t veto_mask = ~uint32_t{0};
  Revision revision;
  bool operator==(const Settings&) const = default;
  MSGPACK_DEFINE(version, histograms, mask, veto_mask, revision)
};

}  // namespace halvard

MSGPACK_ADD_ENUM(halvard::Quantity)
