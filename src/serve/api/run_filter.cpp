#include "serve/api/run_filter.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include <cmath>

#include "base/parse_number.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {
namespace {

ValueRange parse_bounds(const std::string& key, std::string_view text) {
  const auto bound = [](std::string_view number, double none) {
    return number.empty() ? none : parse_number<double>(number).value_or(NAN);
  };
  if (const size_t colon = text.find(':'); colon != std::string_view::npos) {
    const ValueRange range{bound(text.substr(0, colon), -HUGE_VAL),
                           bound(text.substr(colon + 1), HUGE_VAL)};
    if (range.low <= range.high) return range;
  }
  throw Refusal(Status::kBadRequest,
                "'{:.100}' must be a rising range such as 4.1:4.3, or have only one of those ends",
                key);
}

}  // namespace

bool field_is(const RunField& field, const std::string& wanted) {
  if (field.form == RunField::Form::kNumber && field.text() != wanted) {
    // Whole numbers may be too long for a double to tell apart.
    if (parse_number<int64_t>(field.text()) && parse_number<int64_t>(wanted)) return false;
    return parse_number<double>(field.text()) == parse_number<double>(wanted);
  }
  return std::ranges::count(field.texts, wanted) > 0;
}

RunFilter RunFilter::take_from(std::map<std::string, std::string>& query) {
  RunFilter filter;
  std::erase_if(query, [&filter](const auto& item) {
    const auto& [key, text] = item;
    const std::string name = key.substr(key.find('.') + 1);
    if (key == "title") {
      filter.title_ = text;
    } else if (key.starts_with("field.")) {
      filter.fields_[name] = text;
    } else if (key.starts_with("sensor.")) {
      filter.means_[name] = parse_bounds(key, text);
    } else {
      return false;
    }
    return true;
  });
  return filter;
}

bool RunFilter::passes(const RunSummary& run) const {
  const auto has_field = [&run](const auto& wanted) {
    const auto field = run.plan.fields.find(wanted.first);
    return field != run.plan.fields.end() && field_is(field->second, wanted.second);
  };
  const auto has_mean = [&run](const auto& wanted) {
    const auto sum = run.sensors.find(wanted.first);
    return sum != run.sensors.end() && wanted.second.contains(sum->second.mean().value_or(NAN));
  };
  return boost::icontains(run.plan.title, title_) && std::ranges::all_of(fields_, has_field) &&
         std::ranges::all_of(means_, has_mean);
}

}  // namespace halvard::gateway
