package admin

// TokenPrefix and a token's name are the key of the Setting that holds its record.
const TokenPrefix = "token/"
