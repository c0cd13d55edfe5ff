#include "adapters/kafka/data_array.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <map>

#include "base/error.hpp"
#include "compute/events/buffer.hpp"
#include "kafka/messages_generated.h"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "sdk/client/picture.hpp"

namespace halvard::kafka {
namespace {

using nlohmann::json;

class DataArray {
 public:
  /// `Value` is `int64_t` or `double`.
  template <class Value>
  void add(const char* name, const char* unit, const std::vector<std::string>& axes,
           const std::vector<int64_t>& shape, const std::vector<Value>& values) {
    const auto type = std::is_integral_v<Value> ? wire::DataType::Int64 : wire::DataType::Float64;
    const size_t bytes = values.size() * sizeof(Value);
    builder_.ForceVectorAlignment(bytes, 1, sizeof(Value));
    const auto data = builder_.CreateVector(reinterpret_cast<const uint8_t*>(values.data()), bytes);
    variables_.push_back(wire::CreateVariable(
        builder_, builder_.CreateString(name), unit == nullptr ? 0 : builder_.CreateString(unit), 0,
        0, type, builder_.CreateVectorOfStrings(axes), builder_.CreateVector(shape), data));
  }

  template <class Value>
  void add_scalar(const char* name, const char* unit, Value value) {
    add(name, unit, {}, {}, std::vector<Value>{value});
  }

  Bytes finish(const std::string& source, int64_t time_ns) {
    builder_.Finish(wire::CreateDataArrayDirect(builder_, source.c_str(), time_ns, &variables_),
                    "da00");
    return Bytes::copy_of(std::span(builder_.GetBufferPointer(), builder_.GetSize()));
  }

 private:
  flatbuffers::FlatBufferBuilder builder_;
  std::vector<flatbuffers::Offset<wire::Variable>> variables_;
};

/// Signed, because readers of da00 turn unsigned 64-bit counts into floating point.
std::vector<int64_t> counts_of(const json& header, const json& tile, std::string_view cells) {
  static const std::map<std::string, size_t> widths{{"u8", 1}, {"u16", 2}, {"u32", 4}, {"u64", 8}};
  const size_t width = widths.at(header.at("dtype"));
  const size_t first = tile.at("offset");
  std::vector<int64_t> counts(tile.at("rows").get<size_t>() * tile.at("columns").get<size_t>());
  if ((first + counts.size()) * width > cells.size()) throw Error("a picture is cut short");
  for (size_t cell = 0; cell < counts.size(); ++cell) {
    std::memcpy(&counts[cell], &cells[(first + cell) * width], width);
  }
  return counts;
}

json axes_of(const json& histogram) {
  const json axes = histogram.value("axes", json());
  return axes.is_null() ? json::array({histogram.at("axis")}) : axes;
}

void add_spectra(DataArray& array, const json& axes, const std::vector<int64_t>& counts) {
  std::vector<std::string> names;
  std::vector<int64_t> shape;
  int64_t groups = std::ssize(counts);
  for (const json& axis : axes) {
    names.push_back(axis.at("quantity"));
    groups /= std::max<int64_t>(shape.emplace_back(axis.at("bins")), 1);
  }
  if (groups > 1) {
    names.insert(names.begin(), "group");
    shape.insert(shape.begin(), groups);
  }
  array.add("signal", "counts", names, shape, counts);
  for (const json& axis : axes) {
    const std::string name = axis.at("quantity");
    const Axis spec{parse_quantity(name).value_or(Quantity::kTimeOfFlight), axis.at("low"),
                    axis.at("high"), axis.at("bins"), axis.at("logarithmic")};
    array.add(name.c_str(), axis.at("unit").get<std::string>().c_str(), {name}, {spec.bins + 1},
              bin_edges(spec));
  }
}

/// What the tile's counts are normalised by: one charge for all, or one for each group.
std::vector<double> charges_of(const client::Picture& picture, const json& tile) {
  const json& header = picture.header;
  const auto charge_of = [](const auto& divisor) -> double { return divisor.at("charge_uah"); };
  const json divisors = header.value("divisors", json());
  if (divisors.is_null()) return {charge_of(header.at("exposure"))};
  const json& banks = divisors.at("banks");
  if (!tile.at("bank").is_null()) return {charge_of(banks.at(tile.at("bank").get<std::string>()))};
  const size_t groups = header.at("histogram").at("groups_per_bank");
  if (!divisors.at("refusal").is_null()) return {std::numeric_limits<double>::quiet_NaN()};
  if (groups == 0) return {charge_of(divisors.at("summed"))};
  std::vector<double> charges;
  // They are that window's own banks, in the order of their groups.
  const auto ordered = nlohmann::ordered_json::parse(picture.header_text);
  for (const auto& divisor : ordered.at("divisors").at("banks")) {
    charges.insert(charges.end(), groups, charge_of(divisor));
  }
  return charges;
}

/// Each slice has pulses of its own, and so its own charge.
void add_sliced_charges(DataArray& array, const json& histogram, const json& slices) {
  std::vector<std::string> names;
  std::vector<int64_t> shape;
  const int64_t copies = std::max<int64_t>(histogram.at("groups_per_bank").get<int64_t>(), 1);
  if (const int64_t groups = copies * std::ssize(slices); groups > 1) {
    names.emplace_back("group");
    shape.push_back(groups);
  }
  for (const json& axis : axes_of(histogram)) {
    const std::string name = axis.at("quantity");
    if (!is_of_pulse({parse_quantity(name).value_or(Quantity::kTimeOfFlight)})) continue;
    names.push_back(name);
    shape.push_back(axis.at("bins"));
  }
  std::vector<double> charges;
  for (const json& bank : slices) {
    for (int64_t copy = 0; copy < copies; ++copy) {
      for (const json& charge : bank.at("charge_uah"))
        charges.push_back(charge.is_null() ? std::nan("") : charge.get<double>());
    }
  }
  array.add("proton_charge", "uAh", names, shape, charges);
}

void add_charges(DataArray& array, const client::Picture& picture, const json& tile) {
  const json& header = picture.header;
  if (const json::json_pointer slices("/divisors/slices"); header.contains(slices))
    return add_sliced_charges(array, header.at("histogram"), header.at(slices));
  const std::vector<double> charges = charges_of(picture, tile);
  if (charges.size() == 1 || std::ranges::min(charges) == std::ranges::max(charges)) {
    array.add_scalar("proton_charge", "uAh", charges.front());
  } else {
    array.add("proton_charge", "uAh", {"group"}, {std::ssize(charges)}, charges);
  }
}

}  // namespace

std::vector<Bytes> to_data_arrays(const std::string& instrument, std::string_view picture,
                                  int64_t time_ns) {
  const client::Picture parsed = client::parse_picture(picture);
  const json& header = parsed.header;
  const json& histogram = header.at("histogram");
  std::vector<Bytes> messages;
  if (header.at("first_pulse").is_null()) return messages;
  for (const json& tile : header.at("tiles")) {
    std::string source = fmt::format("{}/{}", instrument, histogram.value("name", ""));
    const std::vector<int64_t> counts = counts_of(header, tile, parsed.cells);
    DataArray array;
    if (histogram.at("axis").is_null()) {
      source += "/" + tile.at("bank").get<std::string>();
      array.add("signal", "counts", {"y", "x"}, {tile.at("rows"), tile.at("columns")}, counts);
    } else {
      add_spectra(array, axes_of(histogram), counts);
    }
    array.add_scalar<int64_t>("start_time", "datetime64[ns]", time_ns);
    array.add_scalar<int64_t>("first_pulse", nullptr, header.at("first_pulse"));
    array.add_scalar<int64_t>("last_pulse", nullptr, header.at("last_pulse"));
    add_charges(array, parsed, tile);
    if (const double doubt = header.at("exposure").value("beam_doubt", 0.0); doubt > 0)
      array.add_scalar("beam_doubt", "dimensionless", doubt);
    messages.push_back(array.finish(source, time_ns));
  }
  return messages;
}

}  // namespace halvard::kafka
