#include "ops/roles/file_checks.hpp"

#include <sys/stat.h>

#include <mutex>
#include <thread>

#include "adapters/nexus/export.hpp"

namespace halvard::cluster {
namespace {

struct FileCheck {
  std::mutex mutex;
  /// Null once the answer is not wanted.
  shell::RealEnv* env = nullptr;
};

}  // namespace

std::string difference_from(const catalogue::Manifest& manifest) {
  try {
    std::error_code error;
    const uintmax_t bytes = std::filesystem::file_size(manifest.path, error);
    if (error) return fmt::format("cannot read {}: {}", manifest.path, error.message());
    if (bytes == manifest.bytes && nexus::checksum_of_file(manifest.path) == manifest.checksum)
      return {};
    return fmt::format("{} has changed since it was written", manifest.path);
  } catch (const std::exception& error) {
    return error.what();
  }
}

bool has_changed(const exports::NewestFile& file) {
  struct stat facts {};
  if (::lstat(file.path.c_str(), &facts) != 0 || !S_ISREG(facts.st_mode)) return false;
  const auto written =
      std::chrono::seconds(facts.st_mtim.tv_sec) + std::chrono::nanoseconds(facts.st_mtim.tv_nsec);
  return std::cmp_not_equal(facts.st_size, file.bytes) || written.count() > file.noted_ns;
}

retention::Retention::CheckFile check_files_in_threads(shell::RealEnv& env) {
  return [&env](const catalogue::Manifest& manifest, std::function<void(const std::string&)> done) {
    auto guarded = Pending::guard(std::move(done));
    const auto check = std::make_shared<FileCheck>();
    check->env = &env;
    std::thread([check, manifest, finish = std::move(guarded.second)] {
      const std::string difference = difference_from(manifest);
      const std::scoped_lock lock(check->mutex);
      if (check->env != nullptr) check->env->post([finish, difference] { finish(difference); });
    }).detach();
    return std::shared_ptr<void>(
        check.get(),
        [check, wanted = std::make_shared<Pending>(std::move(guarded.first))](void* /*self*/) {
          wanted->cancel();
          const std::scoped_lock lock(check->mutex);
          check->env = nullptr;
        });
  };
}

}  // namespace halvard::cluster
