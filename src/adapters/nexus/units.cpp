#include "adapters/nexus/units.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cctype>
#include <chrono>
#include <numbers>
#include <regex>
#include <vector>

namespace halvard::nexus {
namespace {

struct Unit {
  double size = 0;
  std::vector<std::string_view> spellings;
};

/// Ignores case, spaces, punctuation and a plural's s, and takes either micro sign for a u.
std::optional<double> look_up(std::string_view unit, const std::vector<Unit>& units) {
  std::string letters;
  for (const char letter : unit) {
    const auto code = static_cast<unsigned char>(letter);
    if (code == 0xB5 || code == 0xBC) letters += 'u';
    if (std::isalnum(code) != 0) letters += static_cast<char>(std::tolower(code));
  }
  if (letters.size() > 3 && letters.ends_with('s')) letters.pop_back();
  for (const Unit& known : units) {
    if (std::ranges::count(known.spellings, letters) > 0) return known.size;
  }
  return std::nullopt;
}

}  // namespace

std::optional<double> nanoseconds_in(std::string_view unit) {
  return look_up(unit, {{1, {"ns", "nsec", "nanosecond"}},
                        {1e3, {"us", "usec", "microsec", "microsecond"}},
                        {1e6, {"ms", "msec", "millisecond"}},
                        {1e9, {"s", "sec", "second"}},
                        {6e10, {"min", "minute"}}});
}

std::optional<double> metres_in(std::string_view unit) {
  return look_up(unit, {{1, {"m", "metre", "meter"}},
                        {1e-2, {"cm", "centimetre", "centimeter"}},
                        {1e-3, {"mm", "millimetre", "millimeter"}},
                        {1e-6, {"um", "micron", "micrometre", "micrometer"}}});
}

std::optional<double> radians_in(std::string_view unit) {
  return look_up(unit, {{1, {"rad", "radian"}}, {std::numbers::pi / 180, {"deg", "degree"}}});
}

std::optional<double> microamp_hours_in(std::string_view unit) {
  return look_up(unit, {{1, {"uah", "uahr", "uahour", "uamphour", "microamphour"}},
                        {1 / 3.6e9, {"pc", "picocoulomb"}},
                        {1 / 3.6e6, {"nc", "nanocoulomb"}},
                        {1 / 3.6e3, {"uc", "microcoulomb"}},
                        {1 / 3.6e-3, {"c", "coulomb"}}});
}

std::optional<int64_t> parse_time(std::string_view text) {
  constexpr size_t kLongest = 64;
  static const std::regex kForm(
      R"((\d{4})-(\d\d)-(\d\d)(?:[T ](\d\d):(\d\d)(?::(\d\d)(?:[.,](\d+))?)?)? ?(?:Z|UTC|([+-])(\d\d):?(\d\d)?)?)");
  std::match_results<std::string_view::const_iterator> parts;
  if (text.size() > kLongest || !std::regex_match(text.begin(), text.end(), parts, kForm))
    return std::nullopt;
  const auto number = [&](size_t part) { return parts[part].matched ? std::stoi(parts[part]) : 0; };
  const std::chrono::year_month_day date = std::chrono::year(number(1)) / number(2) / number(3);
  if (!date.ok() || number(1) < 1900 || number(1) > 2200) return std::nullopt;
  const std::chrono::minutes zone((parts[8] == "-" ? -1 : 1) * (number(9) * 60 + number(10)));
  const std::chrono::nanoseconds time =
      std::chrono::sys_days(date).time_since_epoch() + std::chrono::hours(number(4)) +
      std::chrono::minutes(number(5)) + std::chrono::seconds(number(6)) - zone;
  return time.count() + std::stoi((parts[7].str() + "000000000").substr(0, 9));
}

bool has_zone(std::string_view text) {
  return text.find_first_of("ZU+-", std::string_view("1970-01-01").size()) != text.npos;
}

std::string format_time(int64_t time_ns) {
  const std::chrono::nanoseconds time(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(std::time_t{seconds.count()}),
                     (time - seconds).count());
}

}  // namespace halvard::nexus
