#pragma once

#include <string_view>

namespace tidemark::server {

// The start of the status page, with its style sheet.
extern const std::string_view kPageHead;

// GET /page.js. It replaces the page's sections every 5 s, and shows the values of a chart under the pointer.
extern const std::string_view kPageScript;

}  // namespace tidemark::server
