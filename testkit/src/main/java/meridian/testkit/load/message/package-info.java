/// The load of `bench --via messages`: the banks' own systems as payers and payees, and the judging of what they heard.
package meridian.testkit.load.message;
