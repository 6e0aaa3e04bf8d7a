#!/usr/bin/env bash
# The action's only step; action.yml describes the variables. Needs curl and jq, and for a diff or a setup pagefork.
#
# It touches only a branch that was created with a TTL. The author of a pull request chooses its Git
# branch name, and must not gain access to a permanent branch by naming it.
set -euo pipefail

: "${PAGEFORK_URL:?the input url is empty}" "${PAGEFORK_TENANT:?the input tenant is empty}"
: "${PAGEFORK_TOKEN:?the input token is empty; pull requests from forks get no secrets}"
: "${PAGEFORK_BRANCH:?the input branch is empty}"

overload_timeout_seconds=300
response_file=$(mktemp)
trap 'rm -f "$response_file"' EXIT

exit_with_error() {
  # A workflow command ends at a line break, and decodes percent signs.
  local message=${1//%/%25}
  message=${message//$'\r'/%0D}
  printf '::error::%s\n' "${message//$'\n'/%0A}"
  exit 1
}

encode_segment() {
  jq --null-input --raw-output --arg text "$1" '$text | @uri'
}

# Takes an input's name and value. jq replaces invalid bytes, which would give two names one branch.
require_utf8() {
  [[ $(jq --null-input --raw-output --arg text "$2." '$text') == "$2." ]] ||
    exit_with_error "the input $1 is not valid UTF-8"
}

read_field() {
  jq --raw-output ".$1 // empty" "$response_file"
}

# Takes a method, a path below the tenant, a body and a precondition. Returns 1 if the branch or parent
# is missing.
send_request() {
  local status url key deadline=$((SECONDS + overload_timeout_seconds))
  url="${PAGEFORK_URL%/}/v1/tenants/$(encode_segment "$PAGEFORK_TENANT")/$2"
  key=$(od -An -N16 -tx8 /dev/urandom | tr -d ' ')
  while true; do
    # The token passes through standard input, because other users can read a process's arguments.
    status=$(curl --silent --show-error --path-as-is --max-time 30 --retry 5 --request "$1" \
      --header @- --header "Idempotency-Key: $key" \
      --header "Pagefork-If: ${4:-}" \
      --data-raw "${3:-}" --output "$response_file" --write-out '%{http_code}' \
      --url "$url" <<<"Authorization: Bearer ${PAGEFORK_TOKEN//[[:space:]]/}") ||
      exit_with_error "cannot reach Pagefork; check the input url"
    [[ $status == 429 && $(read_field code) == overloaded && $SECONDS -lt $deadline ]] || break
    sleep 1
  done
  [[ $status == 2* ]] && return 0
  [[ $(read_field code) == branch_not_found ]] && return 1
  exit_with_error "$(read_field message) (HTTP $status)"
}

# Sets `precondition`, which ties later requests to the branch of the last response and to its TTL.
require_ttl() {
  [[ -n $(read_field expires_at) ]] ||
    exit_with_error "branch $PAGEFORK_BRANCH has no TTL, so this action did not create it"
  [[ $(read_field ttl_origin) != update ]] ||
    exit_with_error "branch $PAGEFORK_BRANCH was permanent before it got its TTL, so this action does not use it"
  [[ $(read_field ttl_origin) == creation ]] ||
    exit_with_error "branch $PAGEFORK_BRANCH precedes a restore or an upgrade, and may have been permanent; if this action created it, delete it with pagefork branch delete"
  precondition="tenant_id=$(read_field tenant_id)&branch_id=$(read_field id)&has_ttl=true"
}

# Returns 1 if the branch is missing.
find_branch() {
  send_request GET "branches/$(encode_segment "$PAGEFORK_BRANCH")" && require_ttl
}

delete_branch() {
  find_branch || return 0
  send_request DELETE "branches/$(encode_segment "$PAGEFORK_BRANCH")" "" "$precondition" || return 0
}

# Sets `source` to the branch whose data the new or reset branch gets.
prepare_source() {
  [[ -n ${PAGEFORK_SETUP_KEY:-}${PAGEFORK_SETUP:-} ]] || return 0
  [[ -n ${PAGEFORK_SETUP_KEY:-} && -n ${PAGEFORK_SETUP:-} ]] ||
    exit_with_error "the inputs setup-key and setup need each other, and one is empty"
  source=$(pagefork branch setup --parent="$PAGEFORK_PARENT" --setup-key="$PAGEFORK_SETUP_KEY" \
    --setup="$PAGEFORK_SETUP" -- "$PAGEFORK_TENANT") || exit_with_error "the setup failed"
}

# Takes the field that applies to an existing branch: if_not_exists or replace. A further argument resets the branch.
create_branch() {
  local body url token source=$PAGEFORK_PARENT parent=
  [[ $PAGEFORK_TTL_SECONDS =~ ^[1-9][0-9]*$ ]] ||
    exit_with_error "the input ttl-seconds must be a positive integer"
  # The check must precede the request, which renews or replaces an existing branch.
  if find_branch && [[ $1 == if_not_exists ]]; then
    # A renewal must name the branch's parent, which may be the result of an earlier setup.
    parent=$(read_field parent)
    [[ $parent == pagefork:setup-* ]] || parent=$PAGEFORK_PARENT
  fi
  if [[ -z $parent || -n ${2:-} ]]; then
    prepare_source
    # The setup may have taken long.
    [[ $source == "$PAGEFORK_PARENT" ]] || find_branch || true
  fi
  body=$(jq --null-input --arg name "$PAGEFORK_BRANCH" --arg parent "${parent:-$source}" \
    --argjson ttl "$PAGEFORK_TTL_SECONDS" --arg field "$1" \
    '{$name, $parent, ttl_seconds: $ttl, ($field): true}')
  send_request POST branches "$body" || exit_with_error "$(read_field message)"
  require_ttl
  if [[ -n ${2:-} ]]; then
    body=$(jq --null-input --arg source "$source" '{$source}')
    send_request POST "branches/$(encode_segment "$PAGEFORK_BRANCH")/reset" "$body" "$precondition" ||
      exit_with_error "$(read_field message)"
  fi
  url=$(read_field url)

  body=$(jq --null-input --arg branch "$PAGEFORK_BRANCH" '{access: "write", branch: $branch}')
  send_request POST tokens "$body" "$precondition" || exit_with_error "$(read_field message)"
  token=$(read_field token)
  printf '::add-mask::%s\n' "$token"
  # The server has accepted the name, so it holds no line break.
  printf 'branch=%s\nurl=%s\ntoken=%s\n' "$PAGEFORK_BRANCH" "$url" "$token" >>"$GITHUB_OUTPUT"
  printf 'The branch is at %s\n' "$url"
}

write_diff() {
  find_branch || exit_with_error "$(read_field message)"
  pagefork branch diff -- "$PAGEFORK_TENANT" "$PAGEFORK_BRANCH" >"$response_file"
  # No text can end an indented code block. GitHub refuses a summary of over 1 MiB.
  printf '### Database changes\n\n' >>"$GITHUB_STEP_SUMMARY"
  LC_ALL=C awk '(bytes += length + 5) > 1000000 { print "    (truncated)"; exit } { print "    " $0 }' \
    "$response_file" >>"$GITHUB_STEP_SUMMARY"
}

require_utf8 branch "$PAGEFORK_BRANCH"
require_utf8 parent "${PAGEFORK_PARENT:-}"
case $PAGEFORK_OPERATION in
create) create_branch if_not_exists ;;
delete) delete_branch ;;
diff) write_diff ;;
recreate) create_branch replace ;;
reset) create_branch if_not_exists reset ;;
*) exit_with_error "the input operation must be create, recreate, reset, diff or delete" ;;
esac
