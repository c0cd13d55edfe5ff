#include "model/instrument/unit_conversion.hpp"

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <map>
#include <numbers>
#include <string>
#include <vector>

namespace halvard {
namespace {

/// A sensor's unit. A symbol keeps its case, and a name has any case and may be plural.
struct Measure {
  std::string_view quantity;
  Conversion to_base;
  /// It may have an SI prefix.
  std::string_view symbol;
  std::vector<std::string_view> names;
};

std::optional<Measure> measure_of(std::string_view unit) {
  static const std::vector<Measure> kMeasures{
      {"temperature", {}, "K", {"kelvin"}},
      {"temperature", {1e-3}, "", {"millikelvin"}},
      {"temperature", {1, 273.15}, "", {"degc", "°c", "celsius", "degree_celsius"}},
      {"field", {}, "T", {"tesla"}},
      {"field", {1e-4}, "G", {"gauss"}},
      {"pressure", {}, "Pa", {"pascal"}},
      {"pressure", {1e5}, "bar", {"bar"}},
      {"pressure", {1e2}, "", {"millibar"}},
      {"length", {}, "m", {"metre", "meter"}},
      {"length", {1e-3}, "", {"millimetre", "millimeter"}},
      {"length", {1e-10}, "Å", {"angstrom"}},
      {"angle", {}, "rad", {"radian"}},
      {"angle", {std::numbers::pi / 180}, "", {"deg", "degree", "°"}},
      {"time", {}, "s", {"sec", "second"}},
      {"frequency", {}, "Hz", {"hertz", "hz"}},
      {"voltage", {}, "V", {"volt"}},
      {"current", {}, "A", {"amp", "ampere"}},
      {"power", {}, "W", {"watt"}},
      {"force", {}, "N", {"newton"}},
      {"energy", {}, "eV", {}}};
  static const std::map<std::string_view, double> kPrefixes{
      {"", 1},     {"n", 1e-9}, {"u", 1e-6}, {"\u00b5", 1e-6}, {"\u03bc", 1e-6}, {"m", 1e-3},
      {"c", 1e-2}, {"h", 1e2},  {"k", 1e3},  {"M", 1e6},       {"G", 1e9}};
  std::string name(unit);
  for (char& letter : name) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  for (Measure measure : kMeasures) {
    const auto is_it = [&](std::string_view own) {
      return name == own || name == std::string(own) + 's';
    };
    if (std::ranges::any_of(measure.names, is_it)) return measure;
    if (measure.symbol.empty() || !unit.ends_with(measure.symbol)) continue;
    const auto prefix = kPrefixes.find(unit.substr(0, unit.size() - measure.symbol.size()));
    if (prefix == kPrefixes.end()) continue;
    measure.to_base.factor *= prefix->second;
    return measure;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Conversion> conversion(std::string_view from, std::string_view to) {
  if (from == to || from.empty() || to.empty()) return Conversion();
  const std::optional<Measure> source = measure_of(from);
  const std::optional<Measure> target = measure_of(to);
  if (!source || !target || source->quantity != target->quantity) return std::nullopt;
  return Conversion{source->to_base.factor / target->to_base.factor,
                    (source->to_base.offset - target->to_base.offset) / target->to_base.factor};
}

}  // namespace halvard
