// Keeps the page current without reloading it, so that the scroll position and the text in a form survive.
"use strict";

const REFRESH_INTERVAL_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const HTTP_UNAUTHORIZED = 401;
const form = document.getElementById("form");

async function refreshPage() {
  const search = location.search;
  try {
    // fetch refuses a URL with credentials, which a relative one would inherit from the address bar.
    const response = await fetch(location.origin + location.pathname + search, {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    document.getElementById("refused").hidden = response.status !== HTTP_UNAUTHORIZED;
    if (response.status === HTTP_UNAUTHORIZED) {
      document.getElementById("offline").hidden = true;
      return;
    }
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    if (search !== location.search) {
      return;
    }
    for (const element of document.querySelectorAll(".live")) {
      const markup = next.getElementById(element.id).innerHTML;
      if (element.innerHTML !== markup) {
        element.innerHTML = markup;
      }
    }
    const nextForm = next.getElementById("form");
    if (form.elements.length !== nextForm.elements.length || !form.contains(document.activeElement)) {
      form.innerHTML = nextForm.innerHTML;
    }
    document.getElementById("offline").hidden = true;
  } catch {
    document.getElementById("offline").hidden = false;
  }
}

form.addEventListener("submit", (event) => event.preventDefault());
form.addEventListener("input", () => {
  const url = new URL(document.URL);
  url.search = new URLSearchParams(new FormData(form));
  history.replaceState(null, "", url);
  refreshPage();
});
setInterval(refreshPage, REFRESH_INTERVAL_MILLIS);
