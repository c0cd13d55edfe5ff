#include "ops/roles/file_checks.hpp"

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
