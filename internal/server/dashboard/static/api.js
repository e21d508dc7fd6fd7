// Requests to the node. The token is in sessionStorage, not a cookie, so the browser
// never sends it by itself, and forgets it with the tab.

const TOKEN = "shardline-token";

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

// Resolves to {value} or {error, status}. It never rejects.
async function send(path, timeoutSeconds, options) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` } : {};
  try {
    const response = await fetch(path, { ...options, headers: { ...options.headers, ...headers }, signal: AbortSignal.timeout(timeoutSeconds * 1000) });
    if (response.status === 431) return { error: "the request is too long" };
    const body = await response.json();
    return response.ok ? { value: body } : { error: body.error.message, status: response.status };
  } catch (error) {
    // A live node is late too when it has to wait for the others.
    return { error: error.name === "TimeoutError" ? `no answer came in ${timeoutSeconds} s` : "this node does not answer" };
  }
}

export const get = (path, timeoutSeconds) => send(path, timeoutSeconds, {});
export const post = (path, body, timeoutSeconds) =>
  send(path, timeoutSeconds, { method: "POST", body: JSON.stringify(body), headers: { "Content-Type": "application/json" } });
