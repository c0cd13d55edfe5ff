#pragma once

#include <atomic>
#include <string>

namespace halvard::gateway {

/// The body at `url`, which has passed `cluster::check_provider_url`. HTTPS trusts the system's
/// authorities, and plain HTTP only a server of this user or root. It blocks for up to 5 s, or
/// until `given_up` is set, and throws an `Error` for anything but a 200.
std::string fetch_document(const std::string& url, const std::atomic<bool>& given_up);

}  // namespace halvard::gateway
