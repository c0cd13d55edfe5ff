#include "cluster/state/fill_forecast.hpp"

#include <algorithm>

namespace halvard::cluster {
namespace {

constexpr Duration kGrowthRound = 3s;
constexpr Duration kSamplesApart = std::chrono::minutes(10);
constexpr Duration kGrowthSpan = std::chrono::days(1);
/// A shorter stretch says little about a week.
constexpr Duration kLeastWatched = std::chrono::hours(1);
constexpr Duration kWarningAhead = std::chrono::days(7);
constexpr const char* kGrowthMetric = "archive_growth_bytes_per_second";
constexpr const char* kWatchedMetric = "archive_growth_watched_seconds";

double metric_or_zero(const Finding& finding, const char* name) {
  const auto found = finding.report.metrics.find(name);
  return found == finding.report.metrics.end() ? 0 : found->second;
}

std::string size_in_words(double bytes) {
  if (bytes >= 1e12) return fmt::format("{:.1f} TB", bytes / 1e12);
  return bytes >= 1e9 ? fmt::format("{:.1f} GB", bytes / 1e9)
                      : fmt::format("{:.0f} MB", bytes / 1e6);
}

std::string time_in_words(double seconds) {
  const double hours = seconds / 3600;
  if (hours >= 48) return fmt::format("{:.0f} days", hours / 24);
  return hours >= 2 ? fmt::format("{:.0f} hours", hours)
                    : fmt::format("{:.1f} minutes", hours * 60);
}

}  // namespace

ArchiveGrowth::ArchiveGrowth(Env& env)
    : env_(env), polls_(env, std::bind_front(&ArchiveGrowth::hear, this)) {
  take_round();
}

void ArchiveGrowth::watch(const std::vector<Address>& archivers) {
  std::erase_if(samples_,
                [&](const auto& one) { return std::ranges::count(archivers, one.first) == 0; });
  for (const Address& archiver : archivers) samples_.try_emplace(archiver);
}

void ArchiveGrowth::take_round() {
  round_ = env_.after(kGrowthRound, [this] { take_round(); });
  for (const auto& [archiver, samples] : samples_)
    polls_.ask(archiver, Packet::of(ReportRequest{}));
  polls_.end_round();
}

void ArchiveGrowth::hear(const Address& archiver, const Message& message) {
  const std::optional<Report> report = decode<Report>(message.body);
  if (!report || !report->metrics.contains("archive_used_bytes") || !samples_.contains(archiver))
    return;
  std::deque<Sample>& samples = samples_.at(archiver);
  if (samples.size() > 1 && samples.back().at - samples[samples.size() - 2].at < kSamplesApart)
    samples.pop_back();
  samples.push_back({env_.now(), report->metrics.at("archive_used_bytes")});
  while (env_.now() - samples.front().at > kGrowthSpan) samples.pop_front();
}

void ArchiveGrowth::add_to(Report& report) const {
  for (const auto& [archiver, samples] : samples_) {
    if (samples.size() < 2) continue;
    const double seconds = to_seconds(samples.back().at - samples.front().at);
    report.metrics[kGrowthMetric] += (samples.back().bytes - samples.front().bytes) / seconds;
    report.metrics[kWatchedMetric] = std::max(report.metrics[kWatchedMetric], seconds);
  }
}

std::string FillForecast::sentence() const {
  const std::string now = fmt::format("The archives hold {} and have room for {} more",
                                      size_in_words(used_bytes), size_in_words(free_bytes));
  if (bytes_per_second <= 0) return now + ".";
  return fmt::format("{}, which lasts {} if they grow as in the last {}.", now,
                     time_in_words(free_bytes / bytes_per_second), time_in_words(watched_seconds));
}

std::optional<FillForecast> forecast_filling(const Survey& survey) {
  FillForecast all;
  for (const Finding& one : survey.processes) {
    all.used_bytes += metric_or_zero(one, "archive_used_bytes");
    all.free_bytes += metric_or_zero(one, "archive_free_share_bytes");
  }
  for (const Finding& up : survey.supervisors) {
    all.bytes_per_second += metric_or_zero(up, kGrowthMetric);
    all.watched_seconds = std::max(all.watched_seconds, metric_or_zero(up, kWatchedMetric));
  }
  return all.used_bytes + all.free_bytes > 0 ? std::optional(all) : std::nullopt;
}

void warn_of_filling(Survey& survey) {
  const std::optional<FillForecast> all = forecast_filling(survey);
  const auto up = std::ranges::find_if(survey.supervisors, &Finding::answered);
  if (!all || up == survey.supervisors.end() || all->watched_seconds < to_seconds(kLeastWatched) ||
      all->free_bytes >= all->bytes_per_second * to_seconds(kWarningAhead)) {
    return;
  }
  up->report.problems.push_back(fmt::format(
      "The archives will be full in about {}, and sources are then held back. Add disks, delete "
      "runs, or keep events for a shorter time.",
      time_in_words(all->free_bytes / all->bytes_per_second)));
}

}  // namespace halvard::cluster
