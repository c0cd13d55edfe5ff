#include "ops/supervisor/certificate_watch.hpp"

#include "base/error.hpp"
#include "cluster/access/credentials.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kCertificatesPause = 5s;
constexpr Duration kExpiryWarning = std::chrono::days(28);

}  // namespace

void CertificateWatch::look() {
  step_ = env_.after(kCertificatesPause, [this] { look(); });
  problems_.clear();
  least_left_ = Duration::max();
  const auto watch = [this](const std::filesystem::path& file, const char* cure) {
    const Duration left = time_left(file);
    least_left_ = std::min(least_left_, left);
    if (left > kExpiryWarning) return;
    problems_.push_back(fmt::format(
        "The certificate {} {}. {}", file.string(),
        left > Duration() ? fmt::format("expires in {} days", left / std::chrono::days(1))
                          : "has expired",
        cure));
  };
  const Facility& facility = cluster_.facility;
  const shell::Credentials& own = cluster_.credentials;
  try {
    if (facility.credentials.empty() && time_left(own.certificate) <= kExpiryWarning) {
      issue_credentials(authority_file(own).parent_path(), {cluster_.host}, alias_names(facility),
                        Renewal::kAll);
    }
    watch(own.certificate, "Run `halvard init --renew`, and copy the new ones to their hosts.");
    watch(authority_file(own), "Replace the credentials.");
    if (!facility.gateway_certificate.empty())
      watch(facility.gateway_certificate, "Put a new one in its place.");
  } catch (const std::runtime_error& error) {
    problems_.push_back(
        fmt::format("It cannot tell when its certificates expire: {}.", error.what()));
  }
}

void CertificateWatch::add_to(Report& report) const {
  report.parts.push_back({.name = "certificates", .problems = problems_});
  report.metrics["certificate_expiry_seconds"] = to_seconds(least_left_);
}

}  // namespace halvard::cluster
