#include "serve/http/page.hpp"

#include <array>

#include "platform/files.hpp"

namespace halvard::gateway {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIndex = "index.html";

const char* content_type_of(std::string_view name) {
  constexpr std::array<std::pair<const char*, const char*>, 8> kTypes{{
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".json", "application/json"},
      {".svg", "image/svg+xml"},
      {".png", "image/png"},
      {".ico", "image/x-icon"},
      {".woff2", "font/woff2"},
  }};
  for (const auto& [ending, type] : kTypes) {
    if (name.ends_with(ending)) return type;
  }
  return "application/octet-stream";
}

}  // namespace

void Page::set_gateways(const std::vector<std::string>& gateway_urls) {
  policy_ =
      "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data: blob:; "
      "worker-src 'self' blob:; frame-ancestors 'none'; base-uri 'none'; "
      "connect-src 'self' data: blob:";
  for (const std::string& url : gateway_urls) {
    policy_ += fmt::format(" {} ws{}", url, url.substr(std::string_view("http").size()));
  }
}

void Page::set_provider(const std::vector<std::string>& origins) {
  provider_.clear();
  for (const std::string& origin : origins) provider_ += " " + origin;
}

void Page::load_if_changed() {
  for (const fs::path& directory : directories_) {
    std::error_code missing;
    const fs::file_time_type built = fs::last_write_time(directory / kIndex, missing);
    if (missing) continue;
    if (built == built_) return;
    std::map<std::string, Bytes> files;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
      if (!entry.is_regular_file()) continue;
      files[entry.path().lexically_relative(directory)] = Bytes::copy_of(shell::read_file(entry));
    }
    files_ = std::move(files);
    built_ = built;
    return;
  }
}

Response Page::serve(const std::vector<std::string>& path) {
  try {
    if (path.empty() || files_.empty()) load_if_changed();
  } catch (const std::exception& error) {
    throw Refusal(Status::kUnavailable, "the page cannot be read: {}", error.what());
  }
  if (files_.empty()) {
    throw Refusal(Status::kNotFound, "the page has not been built; scripts/build does that");
  }
  const std::string name = path.empty() ? kIndex : fmt::to_string(fmt::join(path, "/"));
  const auto file = files_.find(name);
  if (file == files_.end()) throw Refusal(Status::kNotFound, "there is no /{:.200}", name);
  return {.content_type = content_type_of(name),
          .body = {file->second},
          .headers = {{"Content-Security-Policy", policy_ + provider_},
                      {"Referrer-Policy", "no-referrer"}}};
}

std::vector<fs::path> page_directories() {
  const fs::path programs = fs::read_symlink("/proc/self/exe").parent_path();
  const fs::path above = programs.parent_path();
  return {above / "share/halvard/web", above / "web/dist", above.parent_path() / "web/dist"};
}

}  // namespace halvard::gateway
