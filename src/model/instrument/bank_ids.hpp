#pragma once

// A bank may list millions of ids. So copies of a description share them, and they are sorted once.

#include <memory>
#include <span>
#include <vector>

#include "model/instrument/settings.hpp"

namespace halvard {

struct Bank;

/// The ids of a bank's pixels, by position.
class BankIds {
 public:
  BankIds() = default;
  explicit BankIds(std::vector<PixelRange> ranges)
      : ranges_(std::make_shared<const std::vector<PixelRange>>(std::move(ranges))) {}

  const std::vector<PixelRange>& ranges() const;

 private:
  std::shared_ptr<const std::vector<PixelRange>> ranges_;
};

/// Which bank has which ids.
class BanksById {
 public:
  struct Stretch {
    PixelRange ids;
    uint32_t bank = 0;
  };

  BanksById() = default;
  /// No id may be used twice.
  explicit BanksById(std::span<const Bank> banks);

  /// Those that have an id in `range`.
  std::span<const Stretch> touching(PixelRange range) const;

 private:
  /// In order of id.
  std::shared_ptr<const std::vector<Stretch>> stretches_;
};

}  // namespace halvard
