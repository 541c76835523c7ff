// The token of this tab. It is kept nowhere else, so each tab has to learn that another has signed out.
//
// Tabs that are open are told at once. One that is asleep, or shows another site, finds out from a cookie that each signing out changes.
// That holds only a random number. It is not in the local storage, which is emptied whenever somebody else signs in.

const COOKIE = `tessera-signed-out-${location.port}`;
const COOKIE_SECONDS = 365 * 24 * 3600;
const otherTabs = new BroadcastChannel("sign-out");

const lastSignOut = () => document.cookie.split("; ").find((it) => it.startsWith(`${COOKIE}=`)) ?? "";

export const token = () => sessionStorage.getItem("token");

/** The last signing out before this tab signed in, if it has. */
let signedInAfter;
let isOver = false;

export function keepToken(text, after = lastSignOut()) {
  sessionStorage.setItem("token", text);
  sessionStorage.setItem("signed-in-after", (signedInAfter = after));
}
if (token()) keepToken(token(), sessionStorage.getItem("signed-in-after") ?? undefined);

export const dropToken = () => ["token", "signed-in-after"].forEach((key) => sessionStorage.removeItem(key));

export const hasSignedOut = () => isOver || (signedInAfter !== undefined && ![signedInAfter, ""].includes(lastSignOut()));

/** The next person at this browser may not be allowed to see the queries. */
export function signOutEverywhere() {
  isOver = true;
  document.cookie = `${COOKIE}=${crypto.getRandomValues(new BigUint64Array(1))[0]}; path=/; max-age=${COOKIE_SECONDS}; samesite=strict`;
  otherTabs.postMessage(null);
  localStorage.clear();
}

/** Has `leave` called once another tab has signed out. */
export function followOtherTabs(leave) {
  const check = () => hasSignedOut() && leave();
  otherTabs.addEventListener("message", () => ((isOver ||= signedInAfter !== undefined), check()));
  for (const event of ["pageshow", "visibilitychange"]) addEventListener(event, check);
}
