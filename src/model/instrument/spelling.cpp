#include "model/instrument/spelling.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <numeric>

namespace halvard {
namespace {

bool is_letter_or_digit(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) != 0;
}

/// Levenshtein's distance, ignoring the case of `word`.
size_t edit_distance(std::string_view word, std::string_view choice) {
  std::vector<size_t> row(choice.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : word) {
    size_t diagonal = row[0]++;
    for (size_t at = 0; at < choice.size(); ++at) {
      const bool same = std::tolower(static_cast<unsigned char>(letter)) == choice[at];
      const size_t best = std::min({row[at] + 1, row[at + 1] + 1, diagonal + (same ? 0 : 1)});
      diagonal = row[at + 1];
      row[at + 1] = best;
    }
  }
  return row.back();
}

}  // namespace

std::optional<std::string> check_name(std::string_view name) {
  if (name.empty()) return "a name cannot be empty";
  if (name.size() > kMaxNameLength) {
    return fmt::format("a name has at most {} characters, not {}", kMaxNameLength, name.size());
  }
  const bool plain = std::ranges::all_of(name, [](char letter) {
    return is_letter_or_digit(letter) || letter == '_' || letter == '-' || letter == '.';
  });
  if (plain && is_letter_or_digit(name.front())) return std::nullopt;
  return fmt::format(
      "{:?} is not a valid name: use letters, digits, '_', '-' and '.', starting with a letter or "
      "a digit",
      name);
}

std::string suggest(std::string_view word, const std::vector<std::string_view>& choices) {
  if (choices.empty()) return "there are none";
  word = word.substr(0, kMaxNameLength);
  const std::string_view nearest = *std::ranges::min_element(
      choices, {}, [&](std::string_view choice) { return edit_distance(word, choice); });
  if (edit_distance(word, nearest) <= std::max<size_t>(2, nearest.size() / 3)) {
    return fmt::format("did you mean '{}'?", nearest);
  }
  return fmt::format("the choices are {}", fmt::join(choices, ", "));
}

}  // namespace halvard
