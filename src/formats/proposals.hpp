#pragma once

// A run belongs to the proposals in its field `proposal`, and a token may be limited to some.

#include <span>

#include "formats/run_plan.hpp"

namespace halvard {

inline constexpr const char* kProposalField = "proposal";
/// How every refusal of an order for that reason ends.
inline constexpr std::string_view kNotOfYourProposals = "is not of your proposals";

inline std::vector<std::string> proposals_in(const RunFields& fields) {
  const auto field = fields.find(kProposalField);
  return field == fields.end() ? std::vector<std::string>() : field->second.texts;
}

inline bool share_a_proposal(std::span<const std::string> some,
                             std::span<const std::string> others) {
  return std::ranges::find_first_of(some, others) != some.end();
}

/// Why a token cannot have these, if it cannot.
[[nodiscard]] inline std::optional<std::string> check_proposals(std::span<const std::string> all) {
  constexpr size_t kMostProposals = 64;
  constexpr size_t kMostBytes = 64;
  if (all.size() > kMostProposals)
    return fmt::format("a token has at most {} proposals", kMostProposals);
  const auto is_blank = [](unsigned char letter) { return letter <= ' ' || letter == 0x7f; };
  for (const std::string& one : all) {
    if (one.empty() || one.size() > kMostBytes || std::ranges::any_of(one, is_blank))
      return fmt::format("a proposal's name has 1 to {} bytes, and no spaces", kMostBytes);
  }
  return std::nullopt;
}

}  // namespace halvard
