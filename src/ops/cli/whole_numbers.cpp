#include "ops/cli/whole_numbers.hpp"

#include <fmt/core.h>

#include <cmath>
#include <set>
#include <string>

#include "base/parse_number.hpp"

namespace halvard::cli {
namespace {

template <class Number>
std::string respell(std::string& text) {
  const std::optional<Number> number = parse_number<Number>(text);
  if (!number) return fmt::format("'{}' is not a whole number", text);
  text = std::to_string(*number);
  return {};
}

/// For what may be more than digits, such as `0x3` or `16GiB`.
std::string drop_padding(std::string& text) {
  const auto is_digit = [](char letter) { return letter >= '0' && letter <= '9'; };
  if (text.empty() || !is_digit(text[0])) return fmt::format("'{}' is not a whole number", text);
  while (text.size() > 1 && text[0] == '0' && is_digit(text[1])) text.erase(0, 1);
  return {};
}

std::string refuse_nan(const std::string& text) {
  double number = 0;
  const bool is_nan = CLI::detail::lexical_cast(text, number) && std::isnan(number);
  return is_nan || text.empty() ? fmt::format("'{}' is not a number", text) : "";
}

std::string refuse_empty(const std::string& text) {
  return text.empty() ? "its value is empty" : "";
}

void read_as_decimal(CLI::Option& option) {
  const std::string described = option.get_type_name();
  const std::string type = described.substr(0, described.find(':'));
  if (type == "BITS" || described.starts_with("UINT:SIZE")) {
    option.transform(CLI::Validator(drop_padding, ""));
  } else if (type == "INT") {
    option.transform(CLI::Validator(respell<int64_t>, ""));
  } else if (std::set<std::string>{"UINT", "ID", "PULSE", "SEQ"}.contains(type)) {
    option.transform(CLI::Validator(respell<uint64_t>, ""));
  } else if (type == "FLOAT" || type == "SECONDS") {
    option.check(CLI::Validator(refuse_nan, ""));
  } else if (!option.check_lname("title")) {
    option.check(CLI::Validator(refuse_empty, ""));
  }
}

}  // namespace

void read_whole_numbers_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const bool is_flag = option->get_items_expected_max() == 0;
    if (!is_flag) read_as_decimal(*option);
  }
  for (CLI::App* part : command.get_subcommands({})) read_whole_numbers_as_decimal(*part);
}

}  // namespace halvard::cli
