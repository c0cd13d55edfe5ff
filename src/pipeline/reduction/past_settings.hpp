#pragma once

#include "formats/reduction.hpp"
#include "model/instrument/revision.hpp"
#include "storage/log/client.hpp"

namespace halvard::reduction {

/// The settings as the order changes them.
Settings changed_by(const Instrument& first, const ReductionOrder& order, Settings settings);

/// The settings of past windows, with their tables' values, as one order changes them.
class PastSettings {
 public:
  /// `on_news` is called when it is worth asking again, and may destroy it. The references outlive
  /// it.
  PastSettings(Env& env, log::Client& log, const Instrument& instrument,
               const ReductionOrder& order, std::function<void()> on_news)
      : env_(env),
        log_(log),
        instrument_(instrument),
        order_(order),
        on_news_(std::move(on_news)) {}

  /// Null means not yet. Throws `Error` if they are gone, or if the order cannot be met under them.
  std::shared_ptr<const Settings> of(const Window& window);

 private:
  struct Version {
    /// Before the order changed them.
    Parts own_parts;
    /// Those in which the sensors that the order goes by were read.
    std::map<std::string, std::string> units;
    std::shared_ptr<void> reading;
    std::shared_ptr<const Settings> settings;
    std::string failure;
  };

  std::function<void(const std::string&)> failing(Version& version);
  void take(Version& version, Settings settings);
  void check(const Parts& own_parts, const Settings& settings) const;
  void require_same_units(const Version& version);
  void conclude(Version& version);

  Env& env_;
  log::Client& log_;
  const Instrument& instrument_;
  const ReductionOrder& order_;
  std::function<void()> on_news_;
  std::map<uint64_t, Version> versions_;
  /// Of all versions so far.
  std::map<std::string, std::string> units_;
  Pending telling_;
};

}  // namespace halvard::reduction
