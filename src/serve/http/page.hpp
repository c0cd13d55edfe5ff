#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "serve/http/http.hpp"

namespace halvard::gateway {

/// The built web page's files, held in memory. A request's path is only ever a key among them, so
/// it can name no other file.
class Page {
 public:
  /// Serves the first of `directories` that has an `index.html`.
  explicit Page(std::vector<std::filesystem::path> directories)
      : directories_(std::move(directories)) {}

  /// The page may connect only to these two.
  void set_gateways(const std::vector<std::string>& gateway_urls);
  void set_provider(const std::vector<std::string>& origins);

  /// Throws a `Refusal` if there is no such file.
  Response serve(const std::vector<std::string>& path);

 private:
  void load_if_changed();

  std::vector<std::filesystem::path> directories_;
  std::string policy_;
  /// It continues `policy_`.
  std::string provider_;
  std::filesystem::file_time_type built_;
  std::map<std::string, Bytes> files_;
};

/// Where the page is in a checkout and in an installation, going by where this program is.
std::vector<std::filesystem::path> page_directories();

}  // namespace halvard::gateway
