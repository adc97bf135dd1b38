/// The commands for messages between banks, which call the SDK's `Messages` over HTTP.
package meridian.cli.message;
