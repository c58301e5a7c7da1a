//! The status page. Its files hold no ledger data, so they need no token; the page sends one with its API requests.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// Trusted Types make the browser refuse every assignment of a string as HTML or script.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; \
    trusted-types 'none'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, content type and content.
const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/web/style.css", "text/css; charset=utf-8", include_str!("../web/style.css")),
    ("/web/icon.svg", "image/svg+xml", include_str!("../web/icon.svg")),
    ("/web/main.js", JAVASCRIPT, include_str!("../web/main.js")),
    ("/web/common.js", JAVASCRIPT, include_str!("../web/common.js")),
    ("/web/notice.js", JAVASCRIPT, include_str!("../web/notice.js")),
    ("/web/votes.js", JAVASCRIPT, include_str!("../web/votes.js")),
    ("/web/lookup.js", JAVASCRIPT, include_str!("../web/lookup.js")),
];

pub fn is_page_file(path: &str) -> bool {
    FILES.iter().any(|(file_path, ..)| *file_path == path)
}

pub fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(move || async move { (headers, content) }))
    })
}
