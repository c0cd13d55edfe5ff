#pragma once

#include <deque>

#include "cluster/state/survey.hpp"
#include "runtime/polls.hpp"

namespace halvard::cluster {

/// Follows how much this host's archivers have grown over the last day, deletions included.
class ArchiveGrowth {
 public:
  explicit ArchiveGrowth(Env& env);

  void watch(const std::vector<Address>& archivers);
  void add_to(Report& report) const;

 private:
  struct Sample {
    Instant at;
    double bytes = 0;
  };

  void take_round();
  void hear(const Address& archiver, const Message& message);

  Env& env_;
  /// Oldest first. All but the last are minutes apart.
  std::map<Address, std::deque<Sample>> samples_;
  Polls polls_;
  Pending round_;
};

struct FillForecast {
  double used_bytes = 0;
  double free_bytes = 0;
  double bytes_per_second = 0;
  /// For how long the host that has watched longest has done so.
  double watched_seconds = 0;

  /// Such as "The archives hold 2.1 TB and have room for 8.0 TB, which lasts 12 days at ...".
  std::string sentence() const;
};

/// Nothing if no archiver has answered.
std::optional<FillForecast> forecast_filling(const Survey& survey);

/// Adds a problem to one host if the archives will be full within a week.
void warn_of_filling(Survey& survey);

}  // namespace halvard::cluster
